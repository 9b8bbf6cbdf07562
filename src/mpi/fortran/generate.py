"""Makes the Fortran bindings from mpi.h, so that each call is defined once.

    generate.py FOLDER_OF_THE_HEADERS FOLDER_FOR_THE_SOURCES FOLDER_FOR_THE_INCLUDE_FILES
"""

import re
import sys
from dataclasses import dataclass
from pathlib import Path

# These differ from C in more than the passing of their arguments. See by_hand.cpp.
BY_HAND = re.findall(r"^void (\w+)_\(", Path(__file__).with_name("by_hand.cpp").read_text(), re.M)

ONLY_IN_C = {"argc", "argv"}
LOGICALS = {"flag", "periods", "reorder", "remain_dims", "commute"}
FORTRAN_CONSTANTS = {
    "MPI_SOURCE": 1,
    "MPI_TAG": 2,
    "MPI_ERROR": 3,
    "MPI_STATUS_SIZE": 6,
    "MPI_INTEGER_KIND": 4,
    "MPI_ADDRESS_KIND": 8,
    "MPI_OFFSET_KIND": 8,
    "MPI_COUNT_KIND": 8,
}

# Only their addresses count. See markers.hpp.
MARKERS = [
    "INTEGER MPI_BOTTOM, MPI_IN_PLACE",
    "INTEGER MPI_STATUS_IGNORE(6), MPI_STATUSES_IGNORE(6, 1)",
    "COMMON /POLDER_MPI/ MPI_BOTTOM, MPI_IN_PLACE",
    "COMMON /POLDER_MPI/ MPI_STATUS_IGNORE, MPI_STATUSES_IGNORE",
]


@dataclass
class Parameter:
    type: str  # as in C, with a star for a pointer or an array
    name: str
    is_array: bool

    def in_c(self) -> str:
        return f"{self.type}{'' if '*' in self.type else '*'} {self.name}"

    def argument(self) -> str:
        if self.type in ("void*", "MPI_Status*"):
            return f"unless_marker({self.name})"
        return self.name if "*" in self.type else f"*{self.name}"

    def in_fortran(self) -> list[str]:
        if self.type == "MPI_User_function*":
            return [f"external {self.name}"]
        if self.type == "char*":
            return [f"character(*) {self.name}"]
        if self.is_array or self.type in ("void*", "MPI_Status*"):
            return [f"!GCC$ ATTRIBUTES NO_ARG_CHECK :: {self.name}", f"type(*) {self.name}(*)"]
        if self.name in LOGICALS:
            return [f"logical {self.name}"]
        return [f"integer{'(8)' if self.type.startswith('MPI_Aint') else ''} {self.name}"]


@dataclass
class Call:
    result: str
    name: str
    parameters: list[Parameter]

    @property
    def gives_error(self) -> bool:
        return self.result == "int"

    def binding(self) -> str:
        parameters = [parameter.in_c() for parameter in self.parameters]
        call = f"{self.name}({', '.join(parameter.argument() for parameter in self.parameters)})"
        if self.gives_error:
            head = f"void {self.name.lower()}_({', '.join([*parameters, 'int* ierror'])})"
            return f"{head} {{ *ierror = {call}; }}"
        return f"{self.result} {self.name.lower()}_({', '.join(parameters)}) {{ return {call}; }}"

    def interface(self) -> list[str]:
        names = ", &\n".join([*(parameter.name for parameter in self.parameters), "ierror"])
        body = [line for parameter in self.parameters for line in parameter.in_fortran()]
        return [f"subroutine {self.name}({names})", *body, "integer ierror", "end subroutine"]


def calls_in(header: str) -> list[Call]:
    return [
        Call(
            result,
            name,
            [
                Parameter(type + ("*" if brackets else ""), parameter, bool(brackets))
                for type, parameter, brackets in re.findall(r"([\w*]+) (\w+)(\[\])?[,)]", rest)
                if parameter not in ONLY_IN_C
            ],
        )
        for result, name, rest in re.findall(r"^(int|double|void) (\w+)\(([^;]*);", header, re.M)
    ]


def constants_in(header: str) -> list[str]:
    values = dict(FORTRAN_CONSTANTS)
    for name, value in re.findall(r"^#define (MPI_\w+) \(?(-?\w+)\)?$", header, re.M):
        values[name] = values[value] if value in values else int(value, 0)
    return [f"INTEGER, PARAMETER :: {name} = {value}" for name, value in values.items()]


def functions_in(calls: list[Call]) -> list[str]:
    return [f"REAL(8), EXTERNAL :: {call.name.upper()}" for call in calls if not call.gives_error]


def write(path: Path, lines: list[str], indent: str = "") -> None:
    path.write_text("".join(f"{indent}{line}\n" for line in lines))


def main(headers: Path, sources: Path, includes: Path) -> None:
    header = (headers / "mpi.h").read_text()
    calls = calls_in(header)
    # With this indent, the file suits both fixed and free form.
    write(includes / "mpif.h", constants_in(header) + MARKERS + functions_in(calls), " " * 6)

    interfaces = [line for call in calls if call.gives_error for line in call.interface()]
    head = ["module mpi", "implicit none", "include 'mpif.h'", "interface"]
    write(sources / "mpi.f90", [*head, *interfaces, "end interface", "end module"])

    bindings = [call.binding() for call in calls if call.name.lower() not in BY_HAND]
    head = ['#include "mpi/fortran/markers.hpp"', "#pragma GCC visibility push(default)"]
    write(sources / "bindings.cpp", [*head, 'extern "C" {', *bindings, "}"])


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
