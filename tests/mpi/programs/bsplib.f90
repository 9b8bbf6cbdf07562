! Each of BSPlib's calls, by its name in Fortran.
program bsplib
  implicit none
  external :: parallel_part
  call bspinit(parallel_part)
  call parallel_part()
end program

subroutine parallel_part()
  implicit none
  include 'fbsp.h'
  integer, volatile :: cells(3), got(2)
  integer :: next, bytes, messages, tag, payload

  call bspbegin(bspnprocs())
  next = mod(bsppid() + 1, bspnprocs())
  cells = 10*bsppid()
  bytes = BSPINT
  call bsppushreg(cells, 3*BSPINT)
  call bspsettagsize(bytes)
  call bspsync()
  call bspput(next, bsppid(), cells, 0, BSPINT)
  call bsphpput(next, next, cells, BSPINT, BSPINT)
  call bspget(next, cells, 0, got(1), BSPINT)
  call bsphpget(next, cells, BSPDOUBLE, got(2), BSPREAL)
  call bspsend(next, 7, bsppid(), BSPINT)
  call bsppopreg(cells)
  call bspsync()
  call bspqsize(messages, bytes)
  call bspgettag(bytes, tag)
  call bspmove(payload, bytes)
  if (bsptime() < 0) call bspabort('the clock went back')
  print '(*(i0, :, " "))', cells, got, messages, tag, payload
  call bspend()
end subroutine
