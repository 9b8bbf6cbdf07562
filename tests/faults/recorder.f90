! Keeps a unit open, writes a record in each superstep, and waits in the last for a file `go`.
program recorder
  use polder
  implicit none
  type(polder_step) :: step
  integer :: unit, rows, rain
  integer :: hour, hours_read = 0
  character(9) :: name, way
  logical :: may_go

  call polder_start()
  write (name, '(a, i1)') 'series-', polder_rank()
  open (newunit=unit, file=name, status='replace', access='direct', form='formatted', recl=1)
  write (name, '(a, i1)') 'rows-', polder_rank()
  call get_command_argument(1, way)
  open (newunit=rows, file=name, status=way)
  write (rows, '(a)') 'head'
  open (newunit=rain, file='rain')
  step = polder_loop(6)
  do while (polder_next(step))
    write (name, '(i1)') step%number
    write (unit, '(a1)', rec=step%number + 1) name
    do while (hours_read <= step%number)
      read (rain, *) hour
      hours_read = hours_read + 1
    end do
    write (rows, '(i1)') hour
    do while (step%number == 5)
      inquire (file='go', exist=may_go)
      if (may_go) exit
      call execute_command_line('sleep 0.05')
    end do
  end do
  close (unit)
  close (rows)
  call polder_finish()
end program
