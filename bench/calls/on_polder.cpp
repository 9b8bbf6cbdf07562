// Usage: polder run --shape 3 --local 3 --dir DIR -- bench-calls [CALL]
#include <polder/polder.hpp>

#include "timing.hpp"

int main(int argc, char** argv) {
  using polder::Index;
  polder::Job job;
  const Index cells = Index{calls::kLarge} * job.ranks();
  const auto array = job.array<double>("cells", {cells});
  const auto mail = job.mailbox<double>("mail");
  const auto list = job.list<double>("list");
  const auto total = job.state<double>("total");
  const int next = (job.rank() + 1) % job.ranks();
  const Index theirs = job.tile(array, next).begin[0];

  for (const int doubles : {1, calls::kSmall, calls::kLarge}) {
    std::vector<double> values(doubles);
    for (int at = 0; at < doubles; ++at) values[at] = calls::value(job.rank(), at);
    const auto time = [&](const char* name, auto call) {
      calls::time(job.rank(), argc > 1 ? argv[1] : "", name, doubles, [&](int count) {
        for (auto& step : job.supersteps(count)) call(step);
      });
    };
    time("send", [&](auto& step) {
      step.send(mail, next, values);
      step.wait();
      step.receive_runs(mail);
    });
    time("put", [&](auto& step) {
      step.put(array, polder::Box<1>{theirs, theirs + doubles}, values);
    });
    time("sum", [&](auto& step) { step.sum(total, values); });
    time("sum_each", [&](auto& step) { step.sum_each(list, values); });
    time("max_each", [&](auto& step) { step.max_each(list, values); });
  }
}
