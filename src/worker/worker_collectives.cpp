// Worker's calls that a boundary completes: collectives, fetches and messages.
#include "model/reductions.hpp"
#include "worker/call_guards.hpp"
#include "worker/rounds/message_runs.hpp"
#include "worker/saves/old_messages.hpp"

namespace polder::worker {
namespace {

void check_collective(const LoopFrame& frame, const PrivateBytes& state, bool is_only_one) {
  if (frame.phase != LoopFrame::Phase::kRunning) {
    throw UsageError(
        fmt::format("the collective into '{}' comes after arrive(). Move it before", state.name()));
  }
  if (is_only_one) return;
  throw UsageError(fmt::format(
      "two different collectives of one superstep go into '{}'. Give each its own state",
      state.name()));
}

}  // namespace

Collective& Worker::collective(LoopFrame& frame, StateId result, Collective::Kind kind, Rank root) {
  const PrivateBytes& state = changeable(result);
  Collective& collective =
      frame.collectives.by_result.try_emplace(result, kind, state.element().type, root)
          .first->second;
  check_collective(
      frame, state,
      collective.kind == kind && collective.root == root && !frame.requests.contains(result));
  return collective;
}

Request& Worker::request(LoopFrame& frame, StateId result, const Request::Terms& terms) {
  Request& request = frame.requests.try_emplace(result, Request{terms}).first->second;
  check_collective(frame, catalog_[result],
                   request.terms == terms && !frame.collectives.by_result.contains(result));
  return request;
}

void Worker::reduce(StepId step, StateId result, Operation operation, Bytes values) {
  effect(step, [&](LoopFrame& frame) {
    collective(frame, result, reduction_of(operation)).reduce(values);
  });
}

void Worker::reduce_each(StepId step, StateId result, Operation operation, Bytes values) {
  effect(step, [&](LoopFrame& frame) {
    const core::Type type = changeable(result).element().type;
    const std::size_t width =
        with_number_type(type, [&](auto zero) { return values.size() / sizeof zero; });
    const Request::Form form = form_of_row(width, agent_.shape().group_size(frame.level));
    request(frame, result, {form, reduction_of(operation), type, width}).given += chars_in(values);
  });
}

void Worker::reduce_before(StepId step, StateId result, Operation operation, Bytes values) {
  effect(step, [&](LoopFrame& frame) {
    Collective own =
        reduce_rows(reduction_of(operation), changeable(result).element().type, 1, values);
    std::string& given = request(frame, result, {Request::Form::kBefore, own.kind, own.type}).given;
    merge_value(own, given);
    given = std::move(own.value);
  });
}

void Worker::find_place(StepId step, StateId result, Operation operation, core::Type type,
                        Bytes values, Index first) {
  effect(step, [&](LoopFrame& frame) {
    const Collective::Kind kind = reduction_of(operation);
    if (kind == Collective::Kind::kSum || changeable(result).element().type != core::Type::kInt64) {
      throw UsageError(
          "a place is that of a min or a max, and goes into a state of 64-bit integers");
    }
    if (first < 0 || first > Index{1} << 62)
      throw UsageError(fmt::format("places must start between 0 and 2^62, not at {}", first));
    Collective own = polder::find_place(kind, type, values, first);
    std::string& given = request(frame, result, {Request::Form::kPlace, kind, type}).given;
    merge_value(own, given);
    given = std::move(own.value);
  });
}

void Worker::fetch(StepId step, StateId result, ArrayId array, std::span<const Index> points) {
  effect(step, [&](LoopFrame& frame) {
    const PrivateBytes& list = changeable(result);
    const core::Element cell = info(array).element;
    if (list.element().type != cell.type || list.element().size != cell.size) {
      throw UsageError(
          fmt::format("a fetch from array '{}' needs a list of the same type, which '{}' is not",
                      info(array).name, list.name()));
    }
    request_fetch(frame, result, array, points);
  });
}

void Worker::request_fetch(LoopFrame& frame, StateId result, ArrayId array,
                           std::span<const Index> points) {
  if (is_field(array)) {
    const Field& field = fields().accessible(array);
    field.checked(points, points.size() / field.dimensions * field.element.size);
    if (frame.level != kJobLevel)
      throw UsageError(
          fmt::format("field '{}' can be fetched only in a superstep of the job", field.name));
  } else {
    require_in_group(catalog_[array], points, frame.level);
  }
  request(frame, result, {.form = Request::Form::kFetch, .array = array}).given +=
      chars_in(std::as_bytes(points));
}

void Worker::broadcast(StepId step, StateId result, Bytes values, int root) {
  effect(step, [&](LoopFrame& frame) {
    if (!agent_.shape().group(frame.level, agent_.rank()).contains(to_rank(root))) {
      throw UsageError(fmt::format("the broadcast's root, rank {}, is in another group", root));
    }
    auto& parts = collective(frame, result, Collective::Kind::kBroadcast, to_rank(root)).parts;
    if (root == rank()) parts[agent_.rank()] = chars_in(values);
  });
}

void Worker::all_gather(StepId step, StateId result, Bytes values) {
  effect(step, [&](LoopFrame& frame) {
    collective(frame, result, Collective::Kind::kGather).parts[agent_.rank()] += chars_in(values);
  });
}

void Worker::send(StepId step, MailboxId id, int rank, Bytes values) {
  effect(step, [&](LoopFrame&) {
    const PrivateBytes& mailbox = catalog_[id].declared();
    const Level level = agent_.shape().level_between(agent_.rank(), to_rank(rank));
    if (!catalog_.mailbox_open_at(id, level)) {
      throw UsageError(fmt::format("mailbox '{}' is closed to rank {}. Declare it Access::kOpen",
                                   mailbox.name(), rank));
    }
    boundaries_.outbox().post(level, to_rank(rank), id, mailbox.element().size, values,
                              agent_.allocator());
    supersteps_.footprint().note_messages(mailbox, rank, values);
  });
}

std::vector<core::Packet> Worker::receive(StepId step, MailboxId mailbox) {
  if (auto old = running([&] { return old_messages::replay(loops_, catalog_, mailbox); })) {
    return runs_by_sender(bytes_in(returned_ = std::move(*old)));
  }
  const std::uint64_t source = source_of_value(ValueKind::kMailbox, index(mailbox));
  return running([&] {
    loops_.find(step);
    if (loops_.reentering()) return runs_by_sender(loops_.replay(source).value_or(Bytes{}));
    catalog_[mailbox].take(mail_);
    if (mail_.gaps.empty()) {
      loops_.journal().record(source, bytes_in(mail_.runs));
    } else {
      loops_.journal().defer(source, mail_.size(), std::bind_front(&Mail::copy_to, mail_));
    }
    return mail_.by_sender();
  });
}

}  // namespace polder::worker
