#include "protocol/observations/arriving_log.hpp"

namespace polder {

void ArrivingLog::skip(const CauseLog& held) {
  for (const auto& [pod, causes] : held.pods) so_far_.pods[pod].drop_before(causes.until);
}

std::optional<CauseLog> ArrivingLog::add(const CauseLogPart& part) {
  if (!extent().has_values_of(part.after)) return std::nullopt;
  so_far_.job = part.values.job;
  so_far_.run = part.values.run;
  for (const auto& [pod, more] : part.values.pods) {
    PodCauses& causes = so_far_.pods[pod];
    if (more.from > causes.until) causes.drop_before(more.from);  // the sender's log begins there
    causes.extend(more);
  }
  if (!extent().has_values_of(part.whole)) return std::nullopt;
  return so_far_.between({}, part.whole);
}

}  // namespace polder
