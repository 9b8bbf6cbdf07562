// Decides what a worker may read: the file itself, the job's copy of it, or nothing.
#pragma once

#include <deque>
#include <set>
#include <span>
#include <vector>

#include "files/inputs/arguments.hpp"
#include "files/inputs/changed.hpp"
#include "files/inputs/code/processes.hpp"
#include "files/inputs/files/edit_watch.hpp"
#include "files/inputs/files/held_files.hpp"
#include "files/inputs/files/private_copies.hpp"
#include "os/ipc/input_listener.hpp"

namespace polder::inputs {

using input_socket::Question;

struct Answer {
  std::string other_path;                     // empty for the one that was asked about
  std::optional<std::uint64_t> missing_copy;  // no answer yet: ask again when this one is here
  std::string hint;                           // if it is not shown as it is now
  bool is_unfinished = false;  // no answer yet: ask again, once news has had its turn
  bool needs_store = false;  // to know first that the job writes what others may take for an input
};

// All calls block. They throw UsageError if the job would mix two versions of a file.
class Checker {
 public:
  Checker(const std::vector<std::string>& program, Contents& contents,
          const std::filesystem::path& machines_folder = {});

  // What is noted from now on replaces the versions of earlier runs. 0 for none.
  void accept(std::uint64_t code_in_run, std::uint64_t data_in_run) {
    code_accepted_in_ = code_in_run;
    data_accepted_in_ = data_in_run;
  }
  void begin(std::uint64_t run) { run_ = run; }
  void end_loans();  // once this machine's workers have ended for good
  void note_file(const std::string& name, Record::Kind kind, bool may_copy);

  void note_worker_start(bool is_restart, bool is_from_a_save = false) {
    arguments_.note_worker_start(ledger_, is_restart);
    restored_at_ns_ = is_from_a_save ? now_ns() : 0;
  }
  Answer answer(const Question& question);
  void learn(const Ledger& news);
  void check_files(Check check);  // may also throw InDoubt
  void check_arguments() { arguments_.judge(ledger_); }

  // Whether those two have anything to do before a line is printed.
  bool has_files_to_check() const {
    return held_.has_data() || !unwatched_.empty() || has_unheard_reader_;
  }
  bool has_arguments_to_check() const { return arguments_.has_doubts(); }

  const Names& names() const { return names_; }
  bool is_written(const std::string& name) const;
  bool is_own_doing(const Changed& change);  // then the file counts as written from now on
  void note_doubt(const InDoubt& doubt);     // before the job goes back for it
  const Ledger& ledger() const { return ledger_; }

  // What has come up on this machine since the last call.
  Ledger take_news() { return std::exchange(news_, {}); }

  // Throws Changed.
  [[noreturn]] void refuse(const std::string& name, bool is_between_hosts = false) const;
  void refuse_if_declared(const std::string& folder, const std::string& changed_file) {
    changed_folders_[folder] = changed_file;
  }

 private:
  const Record* find(const std::string& name) const;
  void note(const std::string& name, Record record);
  void note_input(const std::string& name, const FileStamp& stamp, bool in_parts, bool may_copy);
  void note_listing(const std::string& name, bool long_ago);
  void note_folder_digest(const std::string& name);
  void note_parts(const std::string& name, std::span<const input_socket::Part> parts,
                  bool checks_listing);

  bool is_named(const std::string& name) const {
    return arguments_.contains(name) || declared_.contains(name);
  }
  bool can_copy(const Record& record) const;
  bool has_version(const std::string& name, const Record& record);
  std::optional<std::uint64_t> hold(const std::string& name, const std::string& path);
  void note_flag(const std::string& name);
  void excuse(const std::string& argument);

  Answer act_on(const std::string& name, const Question& question);
  Answer read(const std::string& name, const Question& question);
  static Answer hide(const std::string& name, std::string_view option);
  Answer read_from_folder(const std::string& folder, const std::string& name,
                          const Question& question);
  Answer read_copy(const std::string& name, const Record& record);
  Answer read_entry(const std::string& name);
  Answer write(const std::string& name);
  Answer add_to_folder(const std::string& name);
  Answer remove(const std::string& name);
  bool is_lost_folder(const std::string& name) const;
  void list(const std::string& name);
  void list_all(const std::string& name);
  Answer declare(const std::string& name, const input_socket::Request& request);
  void declare_arguments(const input_socket::Request& request);
  void note_version(const std::string& versions, std::optional<std::uint64_t> version);
  void forget_versions(const std::string& name);
  Answer read_parts(const std::string& name, std::span<const input_socket::Part> parts);

  bool survey(const std::string& input);
  bool has_changed(const std::string& input_in_parts);

  // In checker_of_edits.cpp.
  std::string input_of(const std::string& file) const;
  bool was_in_doubt(const std::string& file) const;
  Answer read_held(const std::string& name, const std::string& file, std::uint64_t digest);
  Answer read_in_parts(const std::string& input, const std::string& file);
  void check_stamps_of_parts(const std::string& input);
  void judge(const std::string& name, HeldFiles::Finding finding) const;
  void check_by_name();

  // In checker_of_code.cpp.
  void refuse_namesake(const std::string& name, std::uint64_t digest, const Process& process) const;
  void refuse_if_new(const std::string& module) const;
  std::optional<Answer> note_script(const std::string& name, const Process& process);
  void note_if_compiled(const std::string& name);
  void note_imported(const std::string& name);
  void list_code(const std::string& folder);
  void load(const std::string& path, std::optional<std::string> role, const Question& question);
  std::optional<std::string> role_of_library(const input_socket::Request& request) const;
  void refuse_other_plug_in(const std::string& name, std::uint64_t digest,
                            const Process& process) const;

  // In checker_of_updates.cpp.
  bool is_updated(const std::string& name) const;
  bool is_lent(const std::string& name) const;
  bool may_be_input(const std::string& name, const Question& question) const;
  std::string name_of_updated(const Question& question) const;
  Answer update(const std::string& name, const Question& question);
  Answer update_copy(const std::string& name, const Question& question);
  Answer lend(const std::string& name, bool to_a_mapping);
  bool write_same_file(const std::string& name);  // whether that was opened as an input
  std::vector<std::string> closed_files();
  void watch_log(const std::string& name);  // if it is a database

  static constexpr std::size_t kMostRecentFiles = 64;

  // Of a folder that is checked in parts.
  struct Opened {
    std::deque<std::string> recent_files;
    bool has_changed = false;
  };

  std::vector<std::string> command_;
  Contents& contents_;
  Names names_;
  std::optional<FileStamp> program_;
  Arguments arguments_;
  Ledger ledger_;
  Ledger news_;
  std::uint64_t run_ = 0;
  std::int64_t restored_at_ns_ = 0;  // 0 unless the workers have started from a save
  std::uint64_t code_accepted_in_ = 0;
  std::uint64_t data_accepted_in_ = 0;
  std::set<std::string> declared_;
  std::map<std::string, std::string> changed_folders_;
  std::set<std::string> unwatched_;  // inputs that are read with no word of when
  bool has_unheard_reader_ = false;  // and so may be any other
  std::map<std::string, Opened> opened_;
  std::map<std::string, Survey> surveys_;  // that are under way
  std::size_t noted_versions_ = 0;
  HeldFiles held_;
  std::set<std::string> read_directly_;               // of those
  std::map<std::string, FileStamp> stamps_of_parts_;  // of their files, when they were opened
  PrivateCopies copies_;
  mutable EditWatch mapped_;
  std::map<std::string, std::string> updated_;  // names, by real path
  std::map<pid_t, std::string> updated_copies_;
  std::map<std::string, std::set<pid_t>> readers_;  // of the file itself, where a copy may exist
  Processes processes_;
  std::set<std::string> plain_folders_;  // that were listed, and hold no modules
};

}  // namespace polder::inputs
