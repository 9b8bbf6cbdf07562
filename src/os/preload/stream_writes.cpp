// The C library writes a stream's bytes by no call that this library sees, so it stands in for the
// calls that put them there. A write by any other looks like somebody else's edit.
#undef _FORTIFY_SOURCE
#include <cstdarg>
#include <cstdio>
#include <cwchar>

#include "os/preload/next.hpp"
#include "os/preload/updated_files.hpp"

using polder::preload::written;

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name, bugprone-macro-parentheses)
// Under a name of its own, since the headers define some of them inline. The next definition is
// found at the start, since dlsym() would free the message in `fputs(dlerror(), stderr)`.
#define POLDER_PUTS(Result, name, parameters, ...)                                       \
  static void* const next_##name = ::dlsym(RTLD_NEXT, #name);                            \
  Result polder_##name parameters asm(#name);                                            \
  Result polder_##name parameters {                                                      \
    void* const next = next_##name != nullptr ? next_##name : ::dlsym(RTLD_NEXT, #name); \
    return reinterpret_cast<decltype(&polder_##name)>(next)(__VA_ARGS__);                \
  }

#define POLDER_PRINTS(name, by, parameters, ...)      \
  int polder_##name parameters asm(#name);            \
  int polder_##name parameters {                      \
    va_list rest;                                     \
    va_start(rest, text);                             \
    const int count = polder_##by(__VA_ARGS__, rest); \
    va_end(rest);                                     \
    return count;                                     \
  }

#pragma GCC visibility push(default)
extern "C" {

// clang-format off
POLDER_PUTS(size_t, fwrite, (const void* at, size_t size, size_t count, FILE* to), at, size, count, written(to))
POLDER_PUTS(size_t, fwrite_unlocked, (const void* at, size_t size, size_t count, FILE* to), at, size, count, written(to))
POLDER_PUTS(int, fputs, (const char* text, FILE* to), text, written(to))
POLDER_PUTS(int, fputs_unlocked, (const char* text, FILE* to), text, written(to))
POLDER_PUTS(int, fputc, (int letter, FILE* to), letter, written(to))
POLDER_PUTS(int, fputc_unlocked, (int letter, FILE* to), letter, written(to))
POLDER_PUTS(int, putc, (int letter, FILE* to), letter, written(to))
POLDER_PUTS(int, putc_unlocked, (int letter, FILE* to), letter, written(to))
POLDER_PUTS(int, _IO_putc, (int letter, FILE* to), letter, written(to))
POLDER_PUTS(int, __overflow, (FILE* to, int letter), written(to), letter)
POLDER_PUTS(int, putw, (int word, FILE* to), word, written(to))
POLDER_PUTS(int, vfprintf, (FILE* to, const char* text, va_list rest), written(to), text, rest)
POLDER_PUTS(int, __vfprintf_chk, (FILE* to, int level, const char* text, va_list rest), written(to), level, text, rest)
POLDER_PRINTS(fprintf, vfprintf, (FILE* to, const char* text, ...), to, text)
POLDER_PRINTS(__fprintf_chk, __vfprintf_chk, (FILE* to, int level, const char* text, ...), to, level, text)

POLDER_PUTS(int, fputws, (const wchar_t* text, FILE* to), text, written(to))
POLDER_PUTS(int, fputws_unlocked, (const wchar_t* text, FILE* to), text, written(to))
POLDER_PUTS(wint_t, fputwc, (wchar_t letter, FILE* to), letter, written(to))
POLDER_PUTS(wint_t, fputwc_unlocked, (wchar_t letter, FILE* to), letter, written(to))
POLDER_PUTS(wint_t, putwc, (wchar_t letter, FILE* to), letter, written(to))
POLDER_PUTS(wint_t, putwc_unlocked, (wchar_t letter, FILE* to), letter, written(to))
POLDER_PUTS(int, vfwprintf, (FILE* to, const wchar_t* text, va_list rest), written(to), text, rest)
POLDER_PUTS(int, __vfwprintf_chk, (FILE* to, int level, const wchar_t* text, va_list rest), written(to), level, text, rest)
POLDER_PRINTS(fwprintf, vfwprintf, (FILE* to, const wchar_t* text, ...), to, text)
POLDER_PRINTS(__fwprintf_chk, __vfwprintf_chk, (FILE* to, int level, const wchar_t* text, ...), to, level, text)
// clang-format on

}  // extern "C"
#pragma GCC visibility pop
// NOLINTEND(readability-inconsistent-declaration-parameter-name, bugprone-macro-parentheses)
