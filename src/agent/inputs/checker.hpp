// Decides what a worker may read: the file itself, the job's copy of it, or nothing.
#pragma once

#include <set>
#include <span>
#include <vector>

#include "agent/inputs/ledger.hpp"
#include "agent/inputs/names.hpp"
#include "agent/inputs/open_files.hpp"
#include "os/ipc/input_socket.hpp"

namespace polder::inputs {

struct Question {
  input_socket::Request request;
  std::vector<input_socket::Part> parts;
  pid_t process = 0;
};

struct Answer {
  std::string other_path;                     // empty for the one that was asked about
  std::optional<std::uint64_t> missing_copy;  // no answer yet: ask again when this one is here
};

// All calls block. They throw UsageError if the job would mix two versions of a file.
class Checker {
 public:
  Checker(const std::vector<std::string>& program, Contents& contents);

  Answer answer(const Question& question);
  void learn(const Ledger& news);
  void check_open_files();

  bool has_open_data() const { return open_files_.has_any_to_close(); }
  const Ledger& ledger() const { return ledger_; }

  // With each library where this machine found it, and without those that only others loaded.
  Ledger ledger_by_path() const;

  // These return what has come up on this machine since the last call.
  Ledger take_news() { return std::exchange(news_, {}); }
  std::set<std::string> take_hints() { return std::exchange(hints_, {}); }

  [[noreturn]] void refuse(const std::string& name) const;

 private:
  const Record* find(const std::string& name) const;
  std::optional<std::string> folder_of(const std::string& name) const;
  void note(const std::string& name, const Record& record);
  void note_or_compare(const std::string& name, const Record& record);
  void note_file(const std::string& name, Record::Kind kind, bool may_copy);
  void note_folder(const std::string& name);
  void note_folder_digest(const std::string& name);
  void note_parts(const std::string& name, std::span<const input_socket::Part> parts,
                  bool has_changed);

  Answer read(const std::string& name, const Question& question);
  Answer read_from_folder(const std::string& folder, const std::string& name,
                          const Question& question);
  Answer read_copy(const std::string& name, const Record& record);
  void write(const std::string& name);
  void list(const std::string& name);
  void load(const std::string& path);
  Answer declare(const std::string& name, const input_socket::Request& request);
  void check_arguments(const input_socket::Request& request);
  void read_parts(const std::string& name, std::span<const input_socket::Part> parts);

  Contents& contents_;
  Names names_;
  std::optional<Stamp> program_;
  std::set<std::string> arguments_;
  Ledger ledger_;
  Ledger news_;
  std::map<std::string, std::string> loaded_from_;  // the path of each name of native code
  OpenFiles open_files_;
  std::set<std::string> hints_;
};

}  // namespace polder::inputs
