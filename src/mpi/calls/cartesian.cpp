#include <algorithm>
#include <span>

#include "mpi/core/communicator.hpp"

using namespace polder::mpi;

namespace {

using Grid = std::vector<Dimension>;

const Grid& grid_of(MPI_Comm comm) {
  const std::optional<Grid>& grid = communicators()[comm].grid;
  if (!grid) fail("the communicator is not Cartesian");
  return *grid;
}

std::vector<int> coordinates_of(const Grid& grid, int rank) {
  std::vector<int> coordinates(grid.size());
  for (std::size_t at = grid.size(); at-- > 0; rank /= grid[at].size)
    coordinates[at] = rank % grid[at].size;
  return coordinates;
}

int rank_at(const Grid& grid, const int* coordinates) {
  int rank = 0;
  for (const auto [size, is_periodic] : grid) {
    const int coordinate = *coordinates++;
    if (!is_periodic && (coordinate < 0 || coordinate >= size)) return MPI_PROC_NULL;
    rank = rank * size + (coordinate % size + size) % size;
  }
  return rank;
}

MPI_Comm make_cartesian(Communicator& parent, Group members, Grid grid) {
  std::optional<Communicator> child = parent.make_child(std::move(members));
  if (child) child->grid = std::move(grid);
  return handle_for(std::move(child));
}

// `count` factors of at most `largest`, in falling order, that lie closest together. Empty if there
// are none.
std::vector<int> closest_factors(int product, int count, int largest) {
  if (count == 1) return product <= largest ? std::vector{product} : std::vector<int>();
  std::vector<int> best;
  for (int first = 1; first <= std::min(largest, product); ++first) {
    if (product % first != 0) continue;
    std::vector<int> factors = closest_factors(product / first, count - 1, first);
    if (factors.empty()) continue;
    factors.insert(factors.begin(), first);
    if (best.empty() || first - factors.back() < best.front() - best.back()) best = factors;
  }
  return best;
}

}  // namespace

int MPI_Dims_create(int nnodes, int ndims, int dims[]) {
  const Call call;
  const std::span sizes(dims, ndims);
  const int free = static_cast<int>(std::ranges::count(sizes, 0));
  int given = 1;
  for (const int size : sizes) given *= std::max(size, 1);
  if (nnodes < 1 || nnodes % given != 0 || (free == 0 && given != nnodes))
    fail("%d ranks do not fit the dimensions that are given", nnodes);
  const std::vector<int> factors = closest_factors(nnodes / given, std::max(free, 1), nnodes);
  auto next = factors.begin();
  for (int& size : sizes) size = size == 0 ? *next++ : size;
  return MPI_SUCCESS;
}

int MPI_Cart_create(MPI_Comm comm_old, int ndims, const int dims[], const int periods[],
                    int /*reorder*/, MPI_Comm* comm_cart) {
  const Call call;
  Communicator& parent = communicators()[comm_old];
  Grid grid;
  long ranks = 1;
  for (int at = 0; at < ndims; ++at) {
    grid.push_back({dims[at], periods[at] != 0});
    ranks *= dims[at];
    if (ranks < 1 || ranks > parent.size()) fail("the grid does not fit %d ranks", parent.size());
  }
  *comm_cart =
      make_cartesian(parent, {parent.members.begin(), parent.members.begin() + ranks}, grid);
  return MPI_SUCCESS;
}

int MPI_Cart_sub(MPI_Comm comm, const int remain_dims[], MPI_Comm* newcomm) {
  const Call call;
  Communicator& parent = communicators()[comm];
  const Grid& whole = grid_of(comm);
  const auto dropped_coordinates = [&](int rank) {
    std::vector<int> coordinates = coordinates_of(whole, rank);
    for (std::size_t at = 0; at < whole.size(); ++at) coordinates[at] *= remain_dims[at] == 0;
    return coordinates;
  };
  Group members;
  for (int rank = 0; rank < parent.size(); ++rank) {
    if (dropped_coordinates(rank) == dropped_coordinates(parent.rank))
      members.push_back(parent.members[rank]);
  }
  Grid grid;
  for (std::size_t at = 0; at < whole.size(); ++at) {
    if (remain_dims[at] != 0) grid.push_back(whole[at]);
  }
  *newcomm = make_cartesian(parent, members, grid);
  return MPI_SUCCESS;
}

int MPI_Cart_get(MPI_Comm comm, int maxdims, int dims[], int periods[], int coords[]) {
  const Call call;
  const Grid& grid = grid_of(comm);
  for (int at = 0; at < std::min<int>(maxdims, grid.size()); ++at) {
    dims[at] = grid[at].size;
    periods[at] = grid[at].is_periodic;
  }
  MPI_Cart_coords(comm, communicators()[comm].rank, maxdims, coords);
  return MPI_SUCCESS;
}

int MPI_Cartdim_get(MPI_Comm comm, int* ndims) {
  const Call call;
  *ndims = static_cast<int>(grid_of(comm).size());
  return MPI_SUCCESS;
}

int MPI_Cart_coords(MPI_Comm comm, int rank, int maxdims, int coords[]) {
  const Call call;
  const std::vector<int> all =
      coordinates_of(grid_of(comm), communicators()[comm].checked_rank(rank));
  std::copy_n(all.begin(), std::min<int>(maxdims, all.size()), coords);
  return MPI_SUCCESS;
}

int MPI_Cart_rank(MPI_Comm comm, const int coords[], int* rank) {
  const Call call;
  *rank = rank_at(grid_of(comm), coords);
  if (*rank == MPI_PROC_NULL) fail("the coordinates are outside the grid");
  return MPI_SUCCESS;
}

int MPI_Cart_shift(MPI_Comm comm, int direction, int disp, int* rank_source, int* rank_dest) {
  const Call call;
  const Grid& grid = grid_of(comm);
  if (direction < 0 || direction >= std::ssize(grid))
    fail("the grid has no direction %d", direction);
  const auto neighbour = [&](int distance) {
    std::vector<int> coordinates = coordinates_of(grid, communicators()[comm].rank);
    coordinates[direction] += distance;
    return rank_at(grid, coordinates.data());
  };
  *rank_source = neighbour(-disp);
  *rank_dest = neighbour(disp);
  return MPI_SUCCESS;
}

int MPI_Topo_test(MPI_Comm comm, int* status) {
  const Call call;
  *status = communicators()[comm].grid ? MPI_CART : MPI_UNDEFINED;
  return MPI_SUCCESS;
}
