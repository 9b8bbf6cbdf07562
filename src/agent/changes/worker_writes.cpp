// The part of WorkerChanges that hears of writes through descriptors:
// os/preload/ordered_writes.hpp.
#include <fmt/core.h>

#include <algorithm>
#include <bit>

#include "agent/changes/worker_changes.hpp"
#include "model/errors.hpp"

namespace polder::changes {
namespace {

using input_socket::Act;

Tally tally_in(const input_socket::Question& question) {
  return std::bit_cast<Tally>(std::array{question.parts.at(0), question.parts.at(1)});
}

std::string text_of(const Tally& tally) {
  return fmt::format("{} {} {} {} ", tally.bytes, tally.lines, tally.tail_bytes, tally.is_binary);
}

}  // namespace

std::string WorkerChanges::answer_on_write(const input_socket::Question& question) {
  const input_socket::Request& request = question.request;
  const std::string path = std::filesystem::path(request.path.data()).parent_path();
  const std::string name = shadows_.name_behind(path);
  if (is_draft(name)) return {};
  read_page();
  const bool is_shadow = name != path;
  if (request.act == Act::kWillCut) return is_shadow || may_cut(name) ? "" : input_socket::kDone;
  if (request.act == Act::kWillWrite) {
    if (is_shadow) return {};
    const ByteRange range{question.parts.at(0).number, question.parts.at(0).digest};
    if (const auto lost = lost_streams_.extract(name); lost && lost.mapped() && range.begin == 0)
      refuse_new_beginning(name);
    const auto kept = bytes_to_keep(name, range, request.flags == input_socket::kOverwrites);
    return kept ? fmt::format("{} {}", kept->begin, kept->end) : "";
  }
  if (execution_.is_on_way_back) return text_of({});

  Log& log = log_of(name);
  if (request.act == Act::kHasAppended) {
    log.tally.add(tally_in(question));
    log.is_saved = false;
    if (!is_shadow) note_log(name, log, false);
    return {};
  }
  if (execution_.has_observed || (request.flags == input_socket::kAfterUnheard && !is_shadow))
    log.goal = {};
  if (log.tally.is_short_of(log.goal) && judge_of(name).is_emptied_again(name)) log.goal = {};
  if (!log.tally.is_short_of(log.goal)) return {};
  if (is_shadow) return text_of({});
  std::string answer = text_of(log.tally) + text_of(log.goal);
  log.tally.add(tally_in(question));
  log.is_saved = false;
  if (!log.tally.is_short_of(log.goal)) log.tally = log.goal;
  return answer;
}

void WorkerChanges::refuse_new_beginning(const std::string& name) {
  throw UsageError(fmt::format(
      "a superstep had opened {}, and later ones had written on to it. After a restart the "
      "program begins it anew, which would lose those bytes. Make the program open it before the "
      "loop, or append to it unless it is new, and resume with --accept-changed-program",
      name));
}

// The size first, as the note of whoever has added to it comes before that.
WorkerChanges::Log& WorkerChanges::log_of(const std::string& name) {
  const auto [at, is_new] = logs_.try_emplace(name);
  if (is_new && has_started_again()) {
    const std::uint64_t size = fresh_stamp_of(name).value_or(FileStamp()).size;
    context_.notebook_for(name).refresh();
    at->second.tally = judge_of(name).tally_at_start(name);
    at->second.goal = judge_of(name).tally_held(name, size);
  }
  return at->second;
}

void WorkerChanges::note_log(const std::string& name, Log& log, bool is_save) {
  if (execution_.has_observed) log.goal = {};
  log.is_saved = is_save;
  Note note;
  note.streamed = {execution_.view, ++log.notes,
                   log.tally.is_short_of(log.goal) ? log.goal : log.tally,
                   stamp_of(name).value_or(FileStamp()).size, context_.run.shape.rank_count()};
  if (is_save) note.tallies_at_saves[{execution_.view, execution_.now.stretch}] = log.tally;
  add_to_note(name, std::move(note));
}

bool WorkerChanges::may_cut(const std::string& name) {
  // Such a file was too large for a shadow.
  if (execution_.is_on_way_back && !remade_.contains(name) && !rewritten_.contains(name) &&
      judge_of(name).keeps_from_edit(name))
    return false;
  add_to_note(name, {.last_cut = execution_.now});
  return true;
}

std::optional<ByteRange> WorkerChanges::bytes_to_keep(const std::string& name, ByteRange range,
                                                      bool overwrites) {
  const Run& run = context_.run;
  if (has_successor(name)) return range;
  if (run.shape.pod_count() == 1 || execution_.is_on_way_back) return std::nullopt;
  Notebook& notebook = context_.notebook_for(name);
  Overwrites& all = overwrites_
                        .try_emplace(name, notebook.folder_of_overwrites(name, run.id), run.shape,
                                     execution_.rank, execution_.view)
                        .first->second;
  if (overwrites) context_.try_writing([&] { all.add(range, execution_.now); });
  if (execution_.view == ViewNumber{}) return std::nullopt;
  if (notebook.is_stale()) notebook.refresh();
  if (judge_of(name).is_emptied_later(name)) return range;
  return all.first_later(range, execution_.now);
}

}  // namespace polder::changes
