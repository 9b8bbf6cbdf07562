// A hidden folder with the job's notes on the files around it, in one file for each rank.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "image/files/note.hpp"

namespace polder::image {

// Of notebooks, and of the folders with what was taken back. The program is not shown them.
inline constexpr std::string_view kUndoPrefix = ".polder-undo-";

// The process that writes notes.
struct Author {
  std::uint64_t job = 0;  // 0 if the program runs by itself
  std::uint64_t timeline = 0;
  std::uint64_t run = 0;
  int pod = 0;
  int rank = 0;
  std::function<Moment()> now;
  Moment start;
  std::uint64_t identity = draw_identity();

  std::string notebook_in(const std::string& folder) const;
};

// All paths that go in and out are real ones, as real_path gives them.
class Notebook {
 public:
  static std::optional<std::uint64_t> identity_in(const std::string& folder, const Author& author);
  static void create_in(const std::string& folder, const Author& author);  // unless one is there

  Notebook(std::string folder, std::uint64_t identity, const Author& author);

  const std::string& folder() const { return folder_; }
  std::uint64_t identity() const { return identity_; }
  bool is_in_place() const { return identity_in(folder_, author_) == identity_; }
  std::string file(std::string_view name) const;
  std::string aside() const;  // the folder for what this run takes away from the user's files

  // This rank's notes. The first call takes them over from the rank's earlier process, which may
  // only be frozen. That one is killed when it next syncs.
  const std::vector<Note>& own();
  // It waits for ranks that are in the middle of a batch.
  std::vector<Note> of_others() const;
  std::string own_file() const;
  std::vector<std::string> files_of_ranks() const;
  std::vector<Note> read(const Descriptor& file) const;

  void add(Note note);
  bool has_new_step_back() const;
  void sync(std::uint64_t turn = 0);
  [[nodiscard]] Descriptor begin_work();  // of_others() waits while that lives
  // Ends this process if it has been replaced. Otherwise a successor on another host waits while
  // the result lives, since a process that froze between that check and a change would make it when
  // it wakes.
  [[nodiscard]] Descriptor begin_changes() const;
  void die_if_replaced() const { open_own_or_die(); }
  // Ends the right of all ranks' present processes to change files, and waits for any that is at
  // it.
  void replace_all_authors() const;
  // Frees what only a resume from before this superstep of the job would need.
  void forget_before(std::int64_t superstep);

  // Whether this disk has had what the rank's batch of that moment did to the file.
  bool has(const std::string& path, Moment batch);
  void set_has(const std::string& path, Moment batch, bool has);

  // Turns order the steps back without a lock: one that is taken after another is the greater.
  std::uint64_t last_turn() const;
  void take_turn(std::uint64_t turn) const;

  // A set of short texts, each in a file with that ending, to which all ranks may add.
  void enlist(std::string_view ending, const std::string& text) const;
  static std::vector<std::string> listed_in(const std::string& folder, const Author& author,
                                            std::string_view ending);

  // Each notebook names others, so that a resume finds those that its save knows nothing of.
  void refer_to(const std::string& folder) const;
  std::vector<std::string> references() const;

  // Whether all that this timeline has given up is taken back.
  bool is_settled() const;
  void mark_as_settled() const;

 private:
  std::string stored(Note note) const;
  void write_all() const;
  void enter(const Note& note);
  Descriptor open_own_or_die() const;

  std::string folder_;
  std::uint64_t identity_;
  const Author& author_;
  std::optional<std::vector<Note>> own_;
  std::vector<Note> unsynced_;
  std::map<Moment, Moment> spans_;                             // of the notes kDone
  std::map<std::pair<std::string, Moment>, bool> exceptions_;  // kHas and kLacks
};

// By identity, which is the order in which they are locked.
using NotebookSet = std::map<std::uint64_t, std::shared_ptr<Notebook>>;

// Those of all ranks, in order of turn. Each `kept` is a whole path.
std::vector<Note> steps_back_in(const NotebookSet& books);

// Keeps other ranks that ask for one of these waiting, while it lives.
class NotebookLocks {
 public:
  explicit NotebookLocks(const NotebookSet& books);
  bool are_held() const { return !failure_; }
  void require() const;  // throws if a file system has no locks

 private:
  std::vector<Descriptor> locks_;
  std::optional<std::string> failure_;
};

}  // namespace polder::image
