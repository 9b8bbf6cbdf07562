! BSPlib's functions and sizes for Fortran, in fixed or free form.
      INTEGER, EXTERNAL :: BSPNPROCS, BSPPID
      REAL(8), EXTERNAL :: BSPTIME
      INTEGER, PARAMETER :: BSPINT = 4, BSPREAL = 4, BSPDOUBLE = 8
