! Each variable that the loop changes is declared target and named in polder_keep.
program kept
  use polder
  implicit none
  interface
    integer(c_int) function usleep(microseconds) bind(c)
      use, intrinsic :: iso_c_binding, only: c_int
      integer(c_int), value :: microseconds
    end function
  end interface
  type model
    real(8), allocatable :: level(:)
  end type
  type(model), target :: basin
  real(8), allocatable, target :: old(:), new(:), spare(:), series(:)
  type(polder_step) :: step
  character(80) :: variant, line

  call get_command_argument(1, variant)
  call polder_start()
  allocate (old(100), new(100), basin%level(100), series(1), source=0d0)
  if (variant == 'swap') call polder_keep(old)
  if (variant == 'swap') call polder_keep(new)
  if (variant == 'grow') call polder_keep(series)
  if (variant == 'component') call polder_keep(basin)
  step = polder_loop(400)
  do while (polder_next(step))
    select case (variant)
    case ('swap')
      new = old + 1
      call move_alloc(old, spare)
      call move_alloc(new, old)
      call move_alloc(spare, new)
    case ('grow')
      series = [series, 1d0]
    case ('component')
      basin%level = basin%level + 1
    end select
    if (usleep(15000) < 0) continue
  end do
  write (line, '(g0)') old(1) + sum(series) + basin%level(1)
  if (polder_rank() == 0) call polder_print(polder_job(), line)
  call polder_finish()
end program
