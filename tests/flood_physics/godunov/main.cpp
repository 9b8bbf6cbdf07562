// flood-godunov: reads a basin as JSON, and writes its final and greatest depths as JSON.
#include <algorithm>
#include <cmath>
#include <iostream>
#include <nlohmann/json.hpp>

#include "solver.hpp"

int main() try {
  using namespace godunov;
  const auto task = nlohmann::json::parse(std::cin);
  const Basin basin{task.at("columns"), task.at("cell_size"), task.at("manning"), task.at("bed"),
                    task.at("depth"),   task.at("gain"),      task.at("is_held")};
  const auto solver =
      task.at("order") == 1 ? first_order_solver(basin) : second_order_solver(basin);
  Array depth = basin.depth;
  Array peak = depth;
  for (double left = task.at("duration"); left > 0;) {
    const double length = left / std::ceil(left / solver->longest_step());
    solver->step(length);
    left -= length;
    for (Index cell = 0; cell < basin.size(); ++cell) {
      depth[cell] = solver->depth(cell);
      peak[cell] = std::max(peak[cell], depth[cell]);
    }
  }
  std::cout << nlohmann::json{{"depth", depth}, {"peak", peak}} << '\n';
} catch (const std::exception& error) {
  std::cerr << "flood-godunov: " << error.what() << '\n';
  return 1;
}
