! The job beside this was stopped in its last loop, which takes $PAUSE microseconds a superstep.
program tally
  use polder
  implicit none
  interface
    integer(c_int) function usleep(microseconds) bind(c)
      use, intrinsic :: iso_c_binding, only: c_int
      integer(c_int), value :: microseconds
    end function
  end interface
  integer, target :: steps = 0, pair(2) = 0, last = 0
  real(8), allocatable, target :: levels(:)
  type(polder_step) :: step
  integer :: phase, seen(3), pause = 0
  character(200) :: line

  call get_environment_variable('PAUSE', line)
  if (line /= '') read (line, *) pause
  call polder_start()
  allocate (levels(3), source=0d0)
  call polder_keep(steps)
  call polder_keep(pair)
  call polder_keep(steps)
  call polder_keep(levels)
  call polder_keep(last)
  do phase = 1, 3
    step = polder_loop(merge(1000, 2, phase == 3))
    do while (polder_next(step))
      steps = steps + 1
      pair = pair + [2, 3]
      levels = levels + [4, 5, 6]
      last = last + 7
      if (usleep(pause) < 0) continue
    end do
    seen(phase) = steps
  end do
  write (line, '(*(g0,1x))') seen, pair, nint(levels), last
  call polder_print(polder_job(), line)
  call polder_finish()
end program
