! Runs a loop, and so saves, while a statement holds the lock of a unit.
program loop_in_write
  use polder
  implicit none
  integer :: u
  character(len=4096) :: stem
  call polder_start()
  call get_command_argument(1, stem)
  open (newunit=u, file=trim(stem)//achar(48 + polder_rank()))
  write (u, *) 'steps', solve()
  close (u)
  call polder_finish()
contains
  integer function solve()
    type(polder_step) :: step
    step = polder_loop(3)
    do while (polder_next(step))
    end do
    solve = 3
  end function
end program
