#include "fortran/program.hpp"

#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdint>

namespace polder::fortran {
namespace {

template <class T>
T* at(std::uintptr_t address) {
  return reinterpret_cast<T*>(address);  // NOLINT(performance-no-int-to-ptr)
}

class LoadedFile {
 public:
  explicit LoadedFile(const dl_phdr_info& file)
      : base_(file.dlpi_addr), segments_(file.dlpi_phdr, file.dlpi_phnum) {}

  bool is_of_program() const {
    if (lies_in(PT_LOAD, reinterpret_cast<std::uintptr_t>(&static_memory))) return false;
    bool is_found = false;
    for_each_import([&](std::string_view name, std::uintptr_t /*slot*/) {
      is_found = is_found || name.starts_with("_gfortran_") || name.starts_with("polder_");
    });
    return is_found;
  }

  void redirect(std::string_view wanted, void* stand_in) const {
    for_each_import([&](std::string_view name, std::uintptr_t slot) {
      if (name != wanted) return;
      const std::uintptr_t page_bytes = ::getpagesize();
      void* const page = at<void>(slot - slot % page_bytes);
      const bool is_sealed = lies_in(PT_GNU_RELRO, slot | (page_bytes - 1));
      if (is_sealed && ::mprotect(page, page_bytes, PROT_READ | PROT_WRITE) < 0) return;
      std::atomic_ref(*at<void*>(slot)).store(stand_in);
      if (is_sealed) ::mprotect(page, page_bytes, PROT_READ);
    });
  }

  void add_static_memory(std::vector<std::span<const std::byte>>& all) const {
    for (const Elf64_Phdr& segment : segments_) {
      if (segment.p_type == PT_LOAD && (segment.p_flags & PF_W) != 0)
        all.emplace_back(at<std::byte>(base_ + segment.p_vaddr), segment.p_memsz);
    }
  }

 private:
  bool lies_in(std::uint32_t type, std::uintptr_t address) const {
    return std::ranges::any_of(segments_, [&](const Elf64_Phdr& segment) {
      return segment.p_type == type && address - base_ - segment.p_vaddr < segment.p_memsz;
    });
  }

  std::uintptr_t dynamic(std::int64_t tag) const {
    const auto segment = std::ranges::find(segments_, PT_DYNAMIC, &Elf64_Phdr::p_type);
    if (segment == segments_.end()) return 0;
    for (auto* entry = at<Elf64_Dyn>(base_ + segment->p_vaddr); entry->d_tag != DT_NULL; ++entry) {
      if (entry->d_tag == tag) return entry->d_un.d_val;
    }
    return 0;
  }

  // The loader relocates these entries only where it can write them.
  template <class T>
  const T* table(std::int64_t tag) const {
    const std::uintptr_t address = dynamic(tag);
    return at<T>(address < base_ ? base_ + address : address);
  }

  // An import with a value stands for the function in all libraries, and so in this one too.
  void for_each_import(const auto& visit) const {
    const auto* const symbols = table<Elf64_Sym>(DT_SYMTAB);
    const char* const names = table<char>(DT_STRTAB);
    for (const auto& [start, bytes] : {std::pair(DT_JMPREL, DT_PLTRELSZ), {DT_RELA, DT_RELASZ}}) {
      for (const Elf64_Rela& use :
           std::span(table<Elf64_Rela>(start), dynamic(bytes) / sizeof(Elf64_Rela))) {
        const Elf64_Sym& symbol = symbols[ELF64_R_SYM(use.r_info)];
        if (symbol.st_shndx == SHN_UNDEF && symbol.st_value == 0)
          visit(names + symbol.st_name, base_ + use.r_offset);
      }
    }
  }

  std::uintptr_t base_;
  std::span<const Elf64_Phdr> segments_;
};

std::vector<LoadedFile> files_of_program() {
  std::vector<LoadedFile> files;
  const auto add = [](dl_phdr_info* file, std::size_t /*size*/, void* all) {
    static_cast<std::vector<LoadedFile>*>(all)->emplace_back(*file);
    return 0;
  };
  ::dl_iterate_phdr(add, &files);
  std::erase_if(files, [](const LoadedFile& file) { return !file.is_of_program(); });
  return files;
}

}  // namespace

void redirect_calls(std::string_view name, void* stand_in) {
  for (const LoadedFile& file : files_of_program()) file.redirect(name, stand_in);
}

std::vector<std::span<const std::byte>> static_memory() {
  std::vector<std::span<const std::byte>> all;
  for (const LoadedFile& file : files_of_program()) file.add_static_memory(all);
  return all;
}

}  // namespace polder::fortran
