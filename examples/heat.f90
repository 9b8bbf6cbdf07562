! Heat on a square plate, on Polder's own arrays. See docs/fortran.md.
program heat
  use polder
  implicit none
  type(polder_array) :: plate
  type(polder_state) :: hottest
  type(polder_step) :: step
  real(8), pointer :: now(:, :), next(:, :)
  real(8) :: peak
  integer :: x, y
  character(80) :: line

  call polder_start()
  plate = polder_declare_array('plate', 0d0, [128, 128], halo=1)
  hottest = polder_declare_state('hottest', 0d0)

  step = polder_loop(500)
  do while (polder_next(step))
    call polder_view(step, plate, POLDER_TO_READ, now)
    call polder_view(step, plate, POLDER_TO_OVERWRITE, next)
    do y = lbound(next, 2), ubound(next, 2)
      do x = lbound(next, 1), ubound(next, 1)
        next(x, y) = (now(x, y) + now(x - 1, y) + now(x + 1, y) + now(x, y - 1) + now(x, y + 1))/5
      end do
    end do
    if (polder_rank() == 0) call polder_write(step, plate, POLDER_ADD, [64, 64], 100d0)
    call polder_reduce(step, hottest, POLDER_MAX, next)
  end do

  call polder_get(polder_job(), hottest, peak)
  write (line, '(a, g0)') 'hottest ', peak
  if (polder_rank() == 0) call polder_print(polder_job(), line)
  call polder_finish()
end program
