// The part of WorkerChanges that hears of writes through descriptors:
// os/preload/ordered_writes.hpp.
#include <fmt/core.h>

#include <algorithm>
#include <fstream>

#include "agent/changes/worker_changes.hpp"
#include "model/errors.hpp"

namespace polder::changes {
namespace {

using input_socket::Act;

// Fewer if the file has fewer.
std::string bytes_in(const std::string& file, ByteRange range) {
  std::string bytes(range.end - range.begin, '\0');
  std::ifstream stream(file, std::ios::binary);
  stream.seekg(static_cast<std::streamoff>(range.begin)).read(bytes.data(), std::ssize(bytes));
  bytes.resize(stream.gcount());
  return bytes;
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
  if (execution_.is_on_way_back) return "0";

  Log& log = log_of(name);
  if (request.act == Act::kHasAppended) {
    const ByteRange range{question.parts.at(0).number, question.parts.at(0).digest};
    if (is_shadow) {
      log.last = {};
    } else {
      note_append(name, log, range);
    }
    log.tally += range.end - range.begin;
    log.left_out = 0;
    log.is_saved = false;
    return {};
  }
  if (is_shadow || log.tally >= log.last.tally) return {};
  if (question.parts.empty()) return std::to_string(log.last.tally - log.tally);
  return leaves_out(name, log, question.parts.front()) ? input_socket::kDone : "";
}

// Only what this rank has appended before, as the same bytes, and with nothing after them.
bool WorkerChanges::leaves_out(const std::string& name, Log& log, input_socket::Part bytes) {
  const Streamed& last = log.last;
  const std::uint64_t ahead = last.tally - log.tally;
  const bool is_at_the_end = ahead <= last.end - last.begin && bytes.number <= ahead &&
                             fresh_stamp_of(name).value_or(FileStamp()).size == last.end;
  const std::uint64_t at = last.end - ahead;
  if (is_at_the_end &&
      input_socket::digest_of_append(bytes_in(name, {at, at + bytes.number})) == bytes.digest) {
    log.tally += bytes.number;
    log.left_out += bytes.number;
    log.is_saved = false;
    return true;
  }
  // What follows would lack the beginning of its line or its record.
  const std::string begun = is_at_the_end ? bytes_in(name, {at - log.left_out, at}) : "";
  if (!begun.empty() && (!begun.ends_with('\n') || begun.find('\0') != begun.npos))
    checked((std::ofstream(name, std::ios::app) << begun).flush() ? 0 : -1, "cannot write " + name);
  log.last = {};
  return false;
}

void WorkerChanges::note_append(const std::string& name, Log& log, ByteRange range) {
  const bool goes_on = range.begin == log.last.end && log.tally == log.last.tally;
  log.last = {execution_.view,
              ++log.notes,
              execution_.now.stretch,
              goes_on ? log.last.begin : range.begin,
              range.end,
              log.tally + range.end - range.begin};
  add_to_note(name, {.streamed = log.last});
}

void WorkerChanges::refuse_new_beginning(const std::string& name) {
  throw UsageError(fmt::format(
      "a superstep had opened a stream that was still in use at the save. After a restart the "
      "program begins {} anew, which would lose or misplace rows. Make the program open the "
      "stream before the loop, or to append, and resume with --accept-changed-program",
      name));
}

WorkerChanges::Log& WorkerChanges::log_of(const std::string& name) {
  const auto [at, is_new] = logs_.try_emplace(name);
  if (is_new && has_started_again()) {
    take_up(context_.notebook_for(name));
    at->second.tally = judge_of(name).tally_at_start(name);
    at->second.last = judge_of(name).streamed_since_start(name);
  }
  return at->second;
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
