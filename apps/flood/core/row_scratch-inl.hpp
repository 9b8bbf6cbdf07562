// What the kernel's loops over a row hand to each other. Highway includes this once for each
// instruction set.
#if defined(FLOOD_ROW_SCRATCH_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef FLOOD_ROW_SCRATCH_INL
#undef FLOOD_ROW_SCRATCH_INL
#else
#define FLOOD_ROW_SCRATCH_INL
#endif

#include "core/moving-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace flood::kernel::HWY_NAMESPACE {

// Some of a row's first 64 vectors. It yields their columns from the first.
struct VectorSet {
  std::uint64_t bits = 0;

  VectorSet begin() const { return *this; }
  static VectorSet end() { return {}; }
  Index operator*() const { return Index{__builtin_ctzll(bits)} * kLanes; }
  void operator++() { bits &= bits - 1; }
  bool operator==(const VectorSet&) const = default;
};

inline constexpr std::uint64_t kAllLanes = (1 << kLanes) - 1;

// A sweep takes so many columns at once.
inline constexpr Index kSweepColumns = std::min(kMostColumns, 62 * kLanes);

// What a row's cells are to their faces. One pointer reaches all of it, which spares registers.
class alignas(HWY_MAX_BYTES) CellRow {
 public:
  using Values = std::array<float, kSweepColumns / kLineCells * kLineCells + 3 * kLineCells>;

  static HWY_INLINE void put(Lanes lanes, Values& values, Index at) {
    hn::Store(lanes.values, Wide(), &values[at]);
  }

  HWY_INLINE void set(Index at, const Cell<Lanes>& cell) {
    put(cell.sides[0].bed, bed_, at);
    put(cell.sides[0].led_depth, led_depth_, at);
    put(cell.sides[0].drag, drag_, at);
    put(cell.sides[0].calm, calm_, at);
    set_axis<0>(at, cell.sides[0]);
    set_axis<1>(at, cell.sides[1]);
  }

  // Of the vector that lies `aside` columns east of the one `at`.
  HWY_INLINE Side<Lanes> side(int axis, Index at, Index aside, Lanes depth) const {
    const float* const first = opaque(&bed_[at]);
    const auto get = [&](const Values& values) HWY_ATTR FLOOD_INLINE {
      return load(first + (values.data() - bed_.data()) + aside);
    };
    return {get(bed_),
            depth,
            get(led_depth_),
            get(drag_),
            get(calm_),
            get(squared_entry_[0]) + get(squared_entry_[1]),
            get(squared_entry_[axis]),
            get(impulse_[axis]),
            get(half_resistance_[axis])};
  }

 private:
  template <int kAxis>
  HWY_INLINE void set_axis(Index at, const Side<Lanes>& side) {
    put(side.squared_entry, squared_entry_[kAxis], at);
    put(side.impulse, impulse_[kAxis], at);
    put(side.half_resistance, half_resistance_[kAxis], at);
  }

  Values bed_;
  Values led_depth_;
  Values drag_;
  Values calm_;
  std::array<Values, 2> squared_entry_;
  std::array<Values, 2> impulse_;
  std::array<Values, 2> half_resistance_;
};

// What one loop over a row hands to the next.
struct Scratch {
  std::array<CellRow, 2> rows;
  std::array<CellRow::Values, 4> urgencies;
  std::array<CellRow::Values, 4> slack_led_depths;
  std::array<CellRow::Values, 2> velocities;  // by axis. At first, what they gain in a step
  CellRow::Values inside;                     // 1 in the box's columns, and 0 beyond them
  RowValues moved_north;
};

// In the place of a slack cell's urgency, which is 1.
inline constexpr float kSlack = 2;

// The vectors of a row that have cells of some kind.
struct Having {
  std::uint64_t anywhere = 0;
  std::uint64_t in_first_lane = 0;
  std::uint64_t in_last_lane = 0;
  std::uint64_t only = 0;  // this one may lack some

  void add(std::uint64_t at, std::uint64_t lanes) {
    anywhere |= std::uint64_t{lanes != 0} << at / kLanes;
    in_first_lane |= (lanes & 1) << at / kLanes;
    in_last_lane |= lanes >> (kLanes - 1) << at / kLanes;
  }

  void add_whole(std::uint64_t vectors) {
    for (std::uint64_t* set : {&anywhere, &in_first_lane, &in_last_lane, &only}) *set |= vectors;
  }
};

struct RowKinds {
  Having due;  // whose faces are due at this step, if only to glide
  Having slack;
};

// Vectors of one row's east or south faces.
struct FaceWork {
  std::uint64_t stepped = 0;
  std::uint64_t slack = 0;  // in any lane. One that is not stepped glides in all
};

// A plane's rows from a box's top and first vector on.
template <class T>
struct Rows {
  HWY_INLINE Rows(const auto& plane, const Window& box, const Columns& columns)
      : first(plane.data ? plane.at(box.top, columns.first) : nullptr),
        stride(plane.data ? plane.stride : 0) {}

  HWY_INLINE T* operator[](Index row) const { return opaque(first + row * stride); }

  T* first;
  Index stride;
};

}  // namespace flood::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
