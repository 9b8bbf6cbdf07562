#include "protocol/membership/report_timer.hpp"

namespace polder {

// The ring's beats are spread evenly.
ReportTimer::ReportTimer(const Context& context, Pod pod, const Ring& ring)
    : context_(context),
      leader_(context.roster->leader(pod).id),
      gap_(repeat_gap(context.roster->view(pod))),
      beats_(ring.includes(context.self.id) ? 1 : 0) {
  if (beats_ == 0) return;
  const std::vector<Member>& seats = context.roster->view(pod).seats;
  const auto place = std::ranges::find(seats, context.self.id, &Member::id) - seats.begin();
  beating_.hold_until(context.now_with_pauses() + gap_ * (place + 1) / std::ssize(seats));
}

// A full log holds the workers up, and only fresh positions can free it.
bool ReportTimer::is_due(bool has_news, bool is_pressed, bool is_any_log_full) {
  const Time now = context_.now;
  if (beats_ == 0)
    return beating_.allows(now, is_pressed ? kHeartbeat / 10 : kHeartbeat) || has_news;
  const bool is_beat = beating_.allows(context_.now_with_pauses(), gap_);  // as its lease runs
  beats_ += is_beat ? 1 : 0;
  // A leader drops reports until it has entered the view. It then calls the ring.
  if (!is_called_) {
    is_called_ = context_.post.shares_view(leader_);
    return is_called_ || is_beat;
  }
  return is_beat || has_news ||
         ((is_pressed || is_any_log_full) && hurrying_.allows(now, gap_ / 10));
}

}  // namespace polder
