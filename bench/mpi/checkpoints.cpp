#include "mpi/checkpoints.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cmath>
#include <system_error>
#include <vector>

namespace bench {
namespace {

constexpr int kTag = 100;

int count_of(const Image& image) { return static_cast<int>(image.values().size()); }

std::int64_t microseconds_since(Clock::time_point start) {
  return std::chrono::ceil<std::chrono::microseconds>(Clock::now() - start).count();
}

}  // namespace

Image::Image(const std::filesystem::path& path, std::size_t value_count)
    : size_bytes_(sizeof(std::int64_t) + value_count * sizeof(float)) {
  const int file = open(path.c_str(), O_RDWR | O_CREAT, 0600);
  if (file < 0 || fallocate(file, 0, 0, static_cast<off_t>(size_bytes_)) != 0) {
    throw std::system_error(errno, std::generic_category(), path.string());
  }
  void* mapping =
      mmap(nullptr, size_bytes_, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, file, 0);
  if (mapping == MAP_FAILED) throw std::system_error(errno, std::generic_category(), path.string());
  mapping_ = static_cast<std::int64_t*>(mapping);
  close(file);
}

Image::~Image() { munmap(mapping_, size_bytes_); }

std::int64_t Image::step() const { return *mapping_; }

// The rank can be killed at any instruction, so no write to the values may move across this one.
void Image::set_step(std::int64_t step) { std::atomic_ref(*mapping_).exchange(step); }

std::span<float> Image::values() const {
  return {reinterpret_cast<float*>(mapping_ + 1), (size_bytes_ - sizeof *mapping_) / sizeof(float)};
}

Checkpoints::Checkpoints(const World& world, const std::filesystem::path& folder,
                         std::size_t value_count, double crash_gap_s)
    : world_(world), crash_gap_s_(crash_gap_s) {
  MPI_Comm machine = MPI_COMM_NULL;
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &machine);
  MPI_Comm_size(machine, &ranks_per_machine_);
  ward_ = (world.rank + world.size - ranks_per_machine_) % world.size;

  std::uint64_t own_count = value_count;
  std::uint64_t ward_count = 0;
  MPI_Sendrecv(&own_count, 1, MPI_UINT64_T, partner_of(world.rank), kTag, &ward_count, 1,
               MPI_UINT64_T, ward_, kTag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  for (std::size_t index = 0; index < slots_.size(); ++index) {
    slots_[index].own.emplace(folder / fmt::format("own-{}-{}", world.rank, index), own_count);
    slots_[index].ward.emplace(folder / fmt::format("ward-{}-{}", ward_, index), ward_count);
  }
}

std::int64_t Checkpoints::restore(const Copy& load) {
  std::array<std::vector<Held>, 2> held;
  for (std::size_t index = 0; index < slots_.size(); ++index) {
    const Held mine{slots_[index].own->step(), slots_[index].ward->step()};
    held[index].resize(world_.size);
    MPI_Allgather(&mine, 2, MPI_INT64_T, held[index].data(), 2, MPI_INT64_T, MPI_COMM_WORLD);
  }
  newest_ = whole_step(held[1]) > whole_step(held[0]) ? 1 : 0;
  first_step_ = saved_step_ = whole_step(held[newest_]);
  if (saved_step_ > 0) {
    repair(slots_[newest_], held[newest_], saved_step_);
    load(saved_step_, slots_[newest_].own->values());
  }
  working_since_ = Clock::now();
  return saved_step_;
}

std::int64_t Checkpoints::whole_step(std::span<const Held> held) const {
  const std::int64_t step = std::max(held[0].own, held[partner_of(0)].ward);
  for (int rank = 0; rank < world_.size; ++rank) {
    if (held[rank].own != step && held[partner_of(rank)].ward != step) return 0;
  }
  return step;
}

void Checkpoints::repair(Slot& slot, std::span<const Held> held, std::int64_t step) {
  std::vector<MPI_Request> requests;
  // Of the two holders of one rank's state, at most one lacks it.
  const auto level = [&](Image& image, int peer, std::int64_t theirs, int tag) {
    if (image.step() != step) {
      image.set_step(0);
      MPI_Irecv(image.values().data(), count_of(image), MPI_FLOAT, peer, tag, MPI_COMM_WORLD,
                &requests.emplace_back());
    } else if (theirs != step) {
      MPI_Isend(image.values().data(), count_of(image), MPI_FLOAT, peer, tag, MPI_COMM_WORLD,
                &requests.emplace_back());
    }
  };
  const int partner = partner_of(world_.rank);
  level(*slot.own, partner, held[partner].ward, kTag + world_.rank);
  level(*slot.ward, ward_, held[ward_].own, kTag + ward_);
  MPI_Waitall(static_cast<int>(requests.size()), requests.data(), MPI_STATUSES_IGNORE);
  slot.own->set_step(step);
  slot.ward->set_step(step);
}

void Checkpoints::save_if_due(std::int64_t step, std::int64_t stride, const Copy& store) {
  if (step + stride / 2 < saved_step_ + interval_) return;
  spent_.working_us += microseconds_since(working_since_);
  // Once every rank has the newest checkpoint, the one before may be overwritten.
  if (agreement_ != MPI_REQUEST_NULL) settle();

  newest_ = 1 - newest_;
  auto& [own, ward] = slots_[newest_];
  const auto start = Clock::now();
  own->set_step(0);
  ward->set_step(0);
  store(step, own->values());
  own->set_step(step);
  MPI_Sendrecv(own->values().data(), count_of(*own), MPI_FLOAT, partner_of(world_.rank), kTag,
               ward->values().data(), count_of(*ward), MPI_FLOAT, ward_, kTag, MPI_COMM_WORLD,
               MPI_STATUS_IGNORE);
  ward->set_step(step);
  spent_.saving_us += microseconds_since(start);
  saved_step_ = step;

  // This runs behind the next steps, so that a checkpoint does not make all pods wait for one.
  spent_by_all_ = spent_;
  MPI_Iallreduce(MPI_IN_PLACE, &spent_by_all_, 2, MPI_INT64_T, MPI_SUM, MPI_COMM_WORLD,
                 &agreement_);
  if (++saves_ == 1) settle();
  working_since_ = Clock::now();
}

// Young's interval, from the mean cost of a save and of a step.
void Checkpoints::settle() {
  MPI_Wait(&agreement_, MPI_STATUS_IGNORE);
  const auto mean_s = [&](std::int64_t total_us, std::int64_t count) {
    return 1e-6 * static_cast<double>(total_us) / static_cast<double>(world_.size * count);
  };
  const double save_s = mean_s(spent_by_all_.saving_us, saves_);
  const double step_s = mean_s(spent_by_all_.working_us, saved_step_ - first_step_);
  interval_ = std::lround(std::sqrt(2 * save_s * crash_gap_s_) / step_s);
  if (world_.rank == 0) {
    fmt::print(stderr, "checkpoint at step {} took {:.3f} s; the interval is {} steps\n",
               saved_step_, save_s, interval_);
  }
}

void Checkpoints::finish() { MPI_Wait(&agreement_, MPI_STATUS_IGNORE); }

}  // namespace bench
