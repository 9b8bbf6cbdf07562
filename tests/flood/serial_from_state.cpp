// serial-from-state FILE [the arguments of polder-flood]: the plain loop, from the moment and the
// depths and flows in a file. Prints the digest.
#include <fmt/core.h>

#include <fstream>

#include "core/digest.hpp"
#include "core/reference.hpp"
#include "core/resumed_water.hpp"
#include "options.hpp"

int main(int argc, char** argv) {
  using namespace flood;
  const Scenario scenario = set_up(parse_options(argc - 1, argv + 1).value());
  const Problem& problem = scenario.problem;
  const Window grid = problem.grid();
  Reference model(problem);

  std::ifstream file(argv[1], std::ios::binary);
  file.exceptions(std::ios::failbit);
  Clock::Moment moment;
  file.read(reinterpret_cast<char*>(&moment), sizeof moment);
  for (const Plane<float>& plane : {model.water().depth, model.water().east, model.water().south}) {
    for_each_cell(grid, [&](Index row, Index column) {
      file.read(reinterpret_cast<char*>(plane.at(row, column)), sizeof(float));
    });
  }
  derive_faces(model.ground().bed, model.water().depth, model.water(), grid, problem.dry_depth);

  const WaterBuffer at_start(grid);
  for (Clock clock(problem, survey_at_rest(model.water().depth, grid), moment);
       !clock.finished(problem);) {
    copy(model.water(), at_start.water(), grid);
    Survey found;
    while (!clock.finished(problem) && !clock.awaits_review()) {
      found = found | model.step(clock.next(problem)).found;
    }
    Soundings depths;
    depths.add(model.water().depth, grid, problem.dry_depth);
    if (!problem.time_step && !clock.review(problem, found, depths)) {
      copy(at_start.water(), model.water(), grid);
    }
  }
  fmt::print("{}\n", digest_line(digest(model.water(), grid)));
}
