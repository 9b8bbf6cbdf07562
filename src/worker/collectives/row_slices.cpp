#include "worker/collectives/row_slices.hpp"

#include "model/few_rows.hpp"

namespace polder::worker {
namespace {

std::size_t element_size(const Request::Terms& terms) {
  return with_number_type(terms.type, [](auto zero) { return sizeof zero; });
}

ByteSpan slice_of(Rank member, Range<Rank> group, const Request::Terms& terms) {
  const auto start = [&](std::size_t place) {
    return terms.width * place / group.count * element_size(terms);
  };
  const std::size_t place = group.offset(member);
  return {start(place), start(place + 1) - start(place)};
}

// The size stands in place of an offset, since it may not fit the header.
WriteHeader header_for(RecordKind kind, core::StateId list, std::size_t bytes) {
  return {.offset = bytes, .target = static_cast<std::uint16_t>(list), .kind = kind};
}

void for_each_row(const Request& request, ByteSpan slice, const auto& visit) {
  const std::size_t row_bytes = request.terms.width * element_size(request.terms);
  for (std::size_t at = 0; at < request.given.size(); at += row_bytes)
    visit(bytes_in(request.given).subspan(at + slice.offset, slice.size));
}

}  // namespace

void RowSlices::scatter(const Requests& requests, Range<Rank> group, Records& records) {
  for (const auto& entry : requests) {
    const Request& request = entry.second;
    if (request.terms.form != Request::Form::kEachBySlices) continue;
    for (const Rank member : group) {
      if (member == self_) continue;
      for_each_row(request, slice_of(member, group, request.terms), [&](Bytes terms) {
        records[member].append(header_for(RecordKind::kTerms, entry.first, terms.size()), terms,
                               allocator_);
      });
    }
  }
}

void RowSlices::take_terms(const WriteHeader& header, BlobReader& parcel) {
  std::string& terms = rows_[core::StateId{header.target}].terms;
  parcel.consume(header.offset, 1, [&](std::size_t, Bytes part) { terms += chars_in(part); });
}

void RowSlices::reduce(const Requests& requests, Range<Rank> group, Records& records) {
  for (const auto& [list, request] : requests) {
    const Request::Terms& form = request.terms;
    if (form.form != Request::Form::kEachBySlices) continue;
    Row& row = rows_[list];
    row.form = form;
    row.group = group;
    const ByteSpan slice = slice_of(self_, group, form);
    std::vector<Bytes> terms;
    for_each_row(request, slice, [&](Bytes own) { terms.push_back(own); });
    for (std::size_t at = 0; at < row.terms.size(); at += slice.size)
      terms.push_back(bytes_in(row.terms).subspan(at, slice.size));

    std::string& all = catalog_[list].edit();
    all.resize(form.width * element_size(form));
    const auto results = std::as_writable_bytes(std::span(all)).subspan(slice.offset, slice.size);
    reduce_few_rows(form.kind, form.type, terms, results);
    row.terms.clear();
    for (const Rank member : group) {
      if (member != self_)
        records[member].append(header_for(RecordKind::kResults, list, slice.size), results,
                               allocator_);
    }
  }
}

void RowSlices::take_results(Rank member, const WriteHeader& header, BlobReader& parcel) {
  const core::StateId list{header.target};
  const ByteSpan slice = slice_of(member, rows_.at(list).group, rows_.at(list).form);
  POLDER_ASSERT(slice.size == header.offset);
  const auto all = std::as_writable_bytes(std::span(catalog_[list].edit()));
  parcel.read(all.subspan(slice.offset, slice.size));
}

}  // namespace polder::worker
