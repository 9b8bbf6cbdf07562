! Keeps a unit open, writes a record in each superstep, and waits in the last for a file `go`.
program recorder
  use polder
  implicit none
  type(polder_step) :: step
  integer :: unit, rows, rain, bytes, lines, at
  integer :: hour, hours_read = 0
  character(9) :: name, way, rows_name
  logical :: may_go, is_first = .true.

  call polder_start()
  write (name, '(a, i1)') 'series-', polder_rank()
  open (newunit=unit, file=name, status='replace', access='direct', form='formatted', recl=1)
  write (name, '(a, i1)') 'rows-', polder_rank()
  call get_command_argument(1, way)
  rows_name = name
  select case (way)
  case ('stream')
    open (newunit=rows, file=name, access='stream', form='formatted')
  case ('append')
    open (newunit=rows, file=name, position='append')
  case ('reopened')
    open (newunit=rows, file=name)
  case ('late', 'first-use')
    rows = 20
  case default
    open (newunit=rows, file=name, status=way)
  end select
  if (rows /= 20) write (rows, '(a)') 'head'
  if (way == 'reopened') close (rows)
  open (newunit=bytes, file='bytes'//name(5:), access='stream')
  open (newunit=lines, file='lines'//name(5:), access='stream', form='formatted')
  open (newunit=rain, file='rain')
  step = polder_loop(6)
  do while (polder_next(step))
    write (name, '(i1)') step%number
    write (unit, '(a1)', rec=step%number + 1) name
    write (30 + polder_rank(), '(i1)') step%number
    inquire (bytes, pos=at)
    write (bytes) achar(iachar('0') + at - 1)
    if (step%number < 2) write (lines, '(i1)') step%number
    do while (hours_read <= step%number)
      read (rain, *) hour
      hours_read = hours_read + 1
    end do
    if (way == 'late' .and. step%number == 0) then
      open (rows, file=rows_name)
      write (rows, '(a)') 'head'
    end if
    if (way == 'first-use' .and. is_first) then
      open (rows, file=rows_name, position='append', action='write')
      is_first = .false.
    end if
    if (way == 'reopened') open (newunit=rows, file=rows_name, position='append')
    write (rows, '(i1)') hour
    if (way == 'unknown' .and. step%number == 4) then
      backspace (rows)
      backspace (rows)
      write (rows, '(i1)') hour - 1, hour
    end if
    if (way == 'reopened') close (rows)
    if (step%number == 5) call execute_command_line('touch arrived-'//rows_name)
    do while (step%number == 5)
      inquire (file='go', exist=may_go)
      if (may_go) exit
      call execute_command_line('sleep 0.05')
    end do
  end do
  close (unit)
  if (way /= 'reopened') close (rows)
  call polder_finish()
end program
