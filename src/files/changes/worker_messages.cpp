// The part of WorkerChanges that takes the messages of os/ipc/file_messages.hpp.
#include "files/changes/worker_changes.hpp"
#include "protocol/context.hpp"

namespace polder::changes {

using input_socket::Reply;

void WorkerChanges::come_to_boundary(const input_socket::Request& request,
                                     input_socket::Redirected redirected) {
  count_moves(request);
  read_page();
  locate(request);
  redirected_.clear();
  for (const int standard : {STDOUT_FILENO, STDERR_FILENO}) {
    if (redirected.at(standard)) redirected_.insert(standard);
  }
}

Reply WorkerChanges::hear(const input_socket::Question& question) {
  using namespace input_socket::message;
  const input_socket::Request& request = question.request;
  asker_ = question.process;
  Reply reply;
  const Overloaded take{[&](EndsStretch end) {
                          come_to_boundary(request, end.redirected);
                          reply.yes = end_stretch(asker_);
                        },
                        [&](BeginsStretch beginning) {
                          come_to_boundary(request, beginning.redirected);
                          begin_stretch();
                        },
                        [&](Finishes finish) {
                          come_to_boundary(request, finish.redirected);
                          own_.finish();
                          cut_back_unused_logs();
                          end_stretch(asker_);
                        },
                        [&](Syncs save) {
                          come_to_boundary(request, save.redirected);
                          reply.yes = !sync(asker_);
                        },
                        [&](Observes) {
                          read_page();
                          require_notes_to_bear_a_fresh_value();
                        },
                        [&](WillWrite write) {
                          if (const auto file = file_behind_descriptor(request))
                            reply = answer_on_write(*file, write.bytes, write.overwrites);
                        },
                        [&](WillCut) {
                          const auto file = file_behind_descriptor(request);
                          reply.yes = file && !file->is_shadow && !may_cut(file->name);
                        },
                        [&](EditsUnheard edits) {
                          const auto file = file_behind_descriptor(request);
                          if (file) note_unheard_edits(file->name);
                          if (file && !file->is_shadow && !edits.maps)
                            note_write(file->name, false);
                        },
                        [&](HasAppended append) {
                          count_moves(request);
                          end_append(request.path.data(), append.bytes);
                        },
                        [&](HasLostStream lost) {
                          lost_streams_[name_of(request.path.data(), 0)] = lost.is_begun_by_an_edit;
                        },
                        [&](FindsShort) {
                          const std::string name = name_of(request.path.data(), 0);
                          context_.notebook_for(name).refresh();
                          reply.yes =
                              !remade_.contains(name) && policy_for(name).cannot_have_shrunk(name);
                        },
                        // These are for the lease and the trap.
                        [](StartsChild) {}, [](IsTrapped) {}, [](std::monostate) {}};
  std::visit(take, request.message);
  return reply;
}

}  // namespace polder::changes
