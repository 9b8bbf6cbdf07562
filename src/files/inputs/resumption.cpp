#include "files/inputs/resumption.hpp"

#include "files/inputs/code/modules.hpp"
#include "files/inputs/files/folder_digests.hpp"
#include "files/inputs/ledger/ledger_log.hpp"
#include "os/files/files.hpp"

namespace polder::inputs {
namespace {

using Kind = Record::Kind;

// A folder that was cleared away is no edit, so the job goes on with its copies of those files.
bool has_lost_its_folder(const std::filesystem::path& file) {
  std::error_code error;
  return file.has_parent_path() && !exists(file.parent_path(), error);
}

bool is_there(const std::string& name, const Record& record, Contents& contents) {
  return contents.digest_of(record.first.path.empty() ? name : record.first.path) == record.digest;
}

}  // namespace

void Resumption::add_logs(SavedLedger& saved) const {
  if (saved.run == run) return;
  const auto is_since_the_save = [&](std::uint64_t one) {
    return one >= saved.run && link.descends_from(one);
  };
  Ledger logged = acceptances.inherited();
  for (const std::filesystem::path& directory : {options.directory, options.archive}) {
    for (const auto& [its_run, log] : read_ledger_logs(directory, job, is_since_the_save).by_run)
      overlay(logged, log);
  }
  // The save does not rest on these, and the job may have failed over that file.
  std::erase_if(logged, [&](const auto& one) {
    return one.second.kind == Kind::kState && !one.second.written &&
           one.second.accepted_in <= saved.run;
  });
  // No run of this program can have gone on from the save with another version of these.
  std::erase_if(logged, [&](const auto& one) {
    const auto old = saved.ledger.find(one.first);
    return saved.edition == edition && old != saved.ledger.end() && old->second.declared &&
           old->second.digest != one.second.digest && one.second.kind == Kind::kData;
  });
  for (auto& [name, record] : logged) {
    const auto old = saved.ledger.find(name);
    if (record.kind == Kind::kState) {
      if (old != saved.ledger.end() && !has_changed_state(saved.ledger, name))
        old->second.accepted_in = run;
    } else if (old != saved.ledger.end() && old->second.digest == record.digest) {
      record.copied = old->second.copied;
    } else if (old != saved.ledger.end() && is_there(name, old->second, contents)) {
      old->second.accepted_in = run;  // it was put back, so the save serves as it is
    } else if (record.copied && is_there(name, record, contents)) {
      saved.copies[record.digest] = read_file(name);
    } else {
      record.copied = false;  // a log has no copies
    }
  }
  overlay(saved.ledger, logged);
}

// Input folders have to stay, and so do parts: those are read as the job comes to need them.
// A program that is done with a folder goes on with its copies, as in any resume.
Ledger Resumption::remove_accepted(Ledger& ledger) const {
  Ledger removed;
  for (const auto& [name, record] : ledger) {
    if ((record.kind == Kind::kCode && options.settings.accept_changed_program) ||
        (record.kind == Kind::kState && options.settings.accept_changed_inputs)) {
      removed[name] = record;
    }
    if (record.kind != Kind::kData || !options.settings.accept_changed_inputs ||
        !record.parts.empty() || is_folder_digest(name) ||
        (record.copied && has_lost_its_folder(name))) {
      continue;
    }
    if (const std::optional<std::string> folder = folder_of(ledger, name); !folder) {
      removed[name] = record;
    } else if (!record.written && !checker.ledger().contains(name) &&
               contents.digest_of(name).value_or(record.digest) != record.digest) {
      checker.refuse_if_declared(*folder, name);
    }
  }
  for (const auto& [name, record] : removed) ledger.erase(name);
  return removed;
}

Ledger Resumption::take_over(SavedLedger saved) const {
  Ledger& ledger = saved.ledger;
  if (saved.edition != edition)
    std::erase_if(ledger, [](const auto& one) { return one.second.kind == Kind::kCode; });
  add_logs(saved);
  const Ledger accepted = saved.run == run ? Ledger() : remove_accepted(ledger);
  std::erase_if(ledger, [&](const auto& one) {
    const auto known = checker.ledger().find(one.first);
    return known != checker.ledger().end() && known->second.digest != one.second.digest &&
           known->second.accepted_in > one.second.accepted_in;
  });
  for (const auto& [name, record] : ledger) {
    if (saved.copies.contains(record.digest)) contents.keep(saved.copies[record.digest]);
  }
  Ledger news = ledger;
  subtract(news, checker.ledger());
  checker.learn(ledger);
  // A record of a copy is left to a machine that has the copy.
  std::erase_if(news, [&](const auto& one) {
    return one.second.copied && !contents.has_copy(one.second.digest);
  });
  // What is accepted is the file as it is now, however late the program gets to it.
  for (const auto& [name, record] : accepted) {
    if (record.copied && !record.written && !checker.ledger().contains(name) &&
        !is_there(name, record, contents)) {
      checker.note_file(name, record.kind, true);
    }
  }
  return news;
}

}  // namespace polder::inputs
