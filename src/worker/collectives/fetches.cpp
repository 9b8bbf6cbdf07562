#include "worker/collectives/fetches.hpp"

#include <fmt/core.h>

namespace polder::worker {
namespace {

// The number of cells stands in place of an offset, since their size may not fit the header.
WriteHeader header_for(RecordKind kind, core::StateId list, std::size_t cells) {
  return {.offset = cells, .target = static_cast<std::uint16_t>(list), .kind = kind};
}

// As SharedArray::locate.
void locate(const Field& field, std::span<const Index> indices, const auto& visit) {
  const std::size_t size = field.element.size;
  for (std::size_t number = 0;
       const Point3& point : field.checked(indices, indices.size() / field.dimensions * size)) {
    const BoxOwners::Owner* const owner = field.grid->owners.find(point);
    POLDER_ASSERT(owner != nullptr);
    visit(number++, static_cast<Rank>(owner->rank), ordinal_in(owner->box, point) * size);
  }
}

}  // namespace

void require_in_group(SharedArray& array, std::span<const Index> points, Level level) {
  array.locate(points, [&](std::size_t number, Rank owner, std::uint64_t) {
    if (array.level_of(owner) >= level) return;
    const Point3 point = array.point_at(points.subspan(number * array.dimensions()));
    throw UsageError(fmt::format(
        "index {} of array '{}' belongs to rank {}, which is outside this superstep's group. Fetch "
        "it in a superstep of level {}",
        describe(point, array.dimensions()), array.name(), index(owner),
        index(array.level_of(owner))));
  });
}

void read_into_list(BlobReader& reader, std::span<const std::uint64_t> offsets,
                    PrivateBytes& list) {
  const std::span<std::byte> room = std::as_writable_bytes(std::span(list.edit()));
  for (const std::uint64_t offset : offsets) reader.read(room.subspan(offset, list.element().size));
}

void Fetches::ask(const Requests& requests, Source source, Records& records) {
  for (const auto& [list, request] : requests) {
    const core::ArrayId id = request.terms.array;
    if (request.terms.form != Request::Form::kFetch || is_field(id) != (source == Source::kFields))
      continue;
    const std::size_t size = catalog_[list].element().size;
    std::vector<Index> points(request.given.size() / sizeof(Index));
    copy_bytes(bytes_in(request.given), std::as_writable_bytes(std::span(points)).data());

    Fetch& fetch = fetches_[list] = {id};
    std::map<Rank, CellLists::Offsets> questions;
    std::size_t count = 0;
    const auto add = [&](std::size_t, Rank owner, std::uint64_t offset) {
      fetch.cells.wanted[owner].push_back(count++ * size);
      questions[owner].push_back(offset);
    };
    is_field(id) ? locate(fields_.accessible(id), points, add) : catalog_[id].locate(points, add);
    catalog_[list].edit().resize(count * size);
    for (const auto& [owner, offsets] : questions) {
      records[owner].append(header_for(RecordKind::kQuestion, list, offsets.size()),
                            std::as_bytes(std::span(offsets)), allocator_);
    }
  }
}

void Fetches::take_question(Rank reader, const WriteHeader& header, BlobReader& parcel) {
  CellLists::Offsets& offsets = fetches_.at(core::StateId{header.target}).cells.shown[reader];
  offsets.resize(header.offset);
  parcel.read(std::as_writable_bytes(std::span(offsets)));
}

Fetches::Records Fetches::answer() {
  Records records;
  for (const auto& [list, fetch] : fetches_) {
    if (fetch.cells.shown.empty()) continue;
    const std::size_t size = catalog_[list].element().size;
    const Field* const field = is_field(fetch.array) ? &fields_[fetch.array] : nullptr;
    const auto box = field ? field->grid->holder->held_cells(field->number) : core::RawView();
    const std::byte* const tile = field ? nullptr : catalog_[fetch.array].tile().front();
    for (const auto& [reader, offsets] : fetch.cells.shown) {
      OutgoingBytes& out = records[reader];
      out.append(header_for(RecordKind::kAnswer, list, offsets.size()), {}, allocator_);
      for (const std::uint64_t offset : offsets) {
        const auto add = [&](Bytes cell) { out.append(cell, allocator_); };
        field ? for_each_run(box, size, {offset, size}, add) : add({tile + offset, size});
      }
    }
  }
  return records;
}

void Fetches::take_answer(Rank owner, const WriteHeader& header, BlobReader& parcel) {
  const core::StateId list{header.target};
  const CellLists::Offsets& offsets = fetches_.at(list).cells.wanted.at(owner);
  POLDER_ASSERT(offsets.size() == header.offset);
  read_into_list(parcel, offsets, catalog_[list]);
}

void Fetches::finish() {
  for (const auto& [list, fetch] : std::exchange(fetches_, {})) {
    if (catalog_.holds_ghosts(list)) catalog_.connect_ghosts(list, fetch.cells);
  }
}

}  // namespace polder::worker
