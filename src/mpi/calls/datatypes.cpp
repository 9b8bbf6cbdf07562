#include <utility>

#include "mpi/core/datatype.hpp"

using namespace polder::mpi;

namespace {

struct Part {
  MPI_Datatype type = MPI_DATATYPE_NULL;
  int count = 0;
  MPI_Aint offset = 0;
};

MPI_Datatype make_type(int parts, const auto& part_at) {
  if (parts < 0) fail("the count %d is negative", parts);
  Datatype type;
  for (int place = 0; place < parts; ++place) {
    const Part part = part_at(place);
    type.append(datatypes()[part.type], part.count, part.offset);
  }
  return datatypes().add(std::move(type));
}

MPI_Aint extent_of(MPI_Datatype type) { return datatypes()[type].extent(); }

// The place of `size` more bytes in a packed buffer.
int advance(int& position, std::size_t size, int capacity) {
  if (std::cmp_greater(position + size, capacity))
    fail("%zu bytes at %d do not fit a buffer of %d", size, position, capacity);
  return std::exchange(position, position + size);
}

}  // namespace

int MPI_Type_contiguous(int count, MPI_Datatype oldtype, MPI_Datatype* newtype) {
  const Call call;
  *newtype = make_type(1, [&](int) { return Part{oldtype, count}; });
  return MPI_SUCCESS;
}

int MPI_Type_vector(int count, int blocklength, int stride, MPI_Datatype oldtype,
                    MPI_Datatype* newtype) {
  const Call call;
  MPI_Type_create_hvector(count, blocklength, stride * extent_of(oldtype), oldtype, newtype);
  return MPI_SUCCESS;
}

int MPI_Type_create_hvector(int count, int blocklength, MPI_Aint stride, MPI_Datatype oldtype,
                            MPI_Datatype* newtype) {
  const Call call;
  *newtype = make_type(count, [&](int at) { return Part{oldtype, blocklength, at * stride}; });
  return MPI_SUCCESS;
}

int MPI_Type_indexed(int count, const int array_of_blocklengths[],
                     const int array_of_displacements[], MPI_Datatype oldtype,
                     MPI_Datatype* newtype) {
  const Call call;
  *newtype = make_type(count, [&](int at) {
    return Part{oldtype, array_of_blocklengths[at],
                array_of_displacements[at] * extent_of(oldtype)};
  });
  return MPI_SUCCESS;
}

int MPI_Type_create_hindexed(int count, const int array_of_blocklengths[],
                             const MPI_Aint array_of_displacements[], MPI_Datatype oldtype,
                             MPI_Datatype* newtype) {
  const Call call;
  *newtype = make_type(count, [&](int at) {
    return Part{oldtype, array_of_blocklengths[at], array_of_displacements[at]};
  });
  return MPI_SUCCESS;
}

int MPI_Type_create_indexed_block(int count, int blocklength, const int array_of_displacements[],
                                  MPI_Datatype oldtype, MPI_Datatype* newtype) {
  const Call call;
  *newtype = make_type(count, [&](int at) {
    return Part{oldtype, blocklength, array_of_displacements[at] * extent_of(oldtype)};
  });
  return MPI_SUCCESS;
}

int MPI_Type_create_struct(int count, const int array_of_blocklengths[],
                           const MPI_Aint array_of_displacements[],
                           const MPI_Datatype array_of_types[], MPI_Datatype* newtype) {
  const Call call;
  *newtype = make_type(count, [&](int at) {
    return Part{array_of_types[at], array_of_blocklengths[at], array_of_displacements[at]};
  });
  // As a compiler pads a struct.
  Datatype& type = datatypes()[*newtype];
  if (!type.is_resized) type.upper += -type.extent() & (type.alignment - 1);
  return MPI_SUCCESS;
}

int MPI_Type_create_subarray(int ndims, const int array_of_sizes[], const int array_of_subsizes[],
                             const int array_of_starts[], int order, MPI_Datatype oldtype,
                             MPI_Datatype* newtype) {
  const Call call;
  Datatype inner = datatypes()[oldtype];
  for (int step = 0; step < ndims; ++step) {
    const int at = order == MPI_ORDER_FORTRAN ? step : ndims - 1 - step;
    if (array_of_starts[at] < 0 || array_of_starts[at] + array_of_subsizes[at] > array_of_sizes[at])
      fail("the subarray leaves its array in dimension %d", at);
    Datatype outer;
    outer.append(inner, array_of_subsizes[at], array_of_starts[at] * inner.extent());
    outer.resize(0, array_of_sizes[at] * inner.extent());
    inner = std::move(outer);
  }
  *newtype = datatypes().add(std::move(inner));
  return MPI_SUCCESS;
}

int MPI_Type_create_resized(MPI_Datatype oldtype, MPI_Aint lb, MPI_Aint extent,
                            MPI_Datatype* newtype) {
  const Call call;
  MPI_Type_dup(oldtype, newtype);
  datatypes()[*newtype].resize(lb, extent);
  return MPI_SUCCESS;
}

int MPI_Type_dup(MPI_Datatype oldtype, MPI_Datatype* newtype) {
  const Call call;
  *newtype = datatypes().add(datatypes()[oldtype]);
  return MPI_SUCCESS;
}

int MPI_Type_commit(MPI_Datatype* datatype) {
  const Call call;
  datatypes()[*datatype];
  return MPI_SUCCESS;
}

int MPI_Type_free(MPI_Datatype* datatype) {
  const Call call;
  datatypes().free(*datatype);
  return MPI_SUCCESS;
}

int MPI_Type_size(MPI_Datatype datatype, int* size) {
  const Call call;
  *size = int_or_undefined(datatypes()[datatype].size);
  return MPI_SUCCESS;
}

int MPI_Type_get_extent(MPI_Datatype datatype, MPI_Aint* lb, MPI_Aint* extent) {
  const Call call;
  *lb = datatypes()[datatype].lower;
  *extent = extent_of(datatype);
  return MPI_SUCCESS;
}

int MPI_Get_address(const void* location, MPI_Aint* address) {
  const Call call;
  *address = reinterpret_cast<MPI_Aint>(location);
  return MPI_SUCCESS;
}

int MPI_Pack(const void* inbuf, int incount, MPI_Datatype datatype, void* outbuf, int outsize,
             int* position, MPI_Comm /*comm*/) {
  const Call call;
  const std::string bytes = Buffer(inbuf, incount, datatype).packed();
  bytes.copy(static_cast<char*>(outbuf) + advance(*position, bytes.size(), outsize), bytes.size());
  return MPI_SUCCESS;
}

int MPI_Unpack(const void* inbuf, int insize, int* position, void* outbuf, int outcount,
               MPI_Datatype datatype, MPI_Comm /*comm*/) {
  const Call call;
  const Buffer out(outbuf, outcount, datatype);
  out.unpack(
      {static_cast<const char*>(inbuf) + advance(*position, out.size(), insize), out.size()});
  return MPI_SUCCESS;
}

int MPI_Pack_size(int incount, MPI_Datatype datatype, MPI_Comm /*comm*/, int* size) {
  const Call call;
  *size = int_or_undefined(Buffer(nullptr, incount, datatype).size());
  return MPI_SUCCESS;
}
