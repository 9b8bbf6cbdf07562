! Carries out a plan of writes with Fortran's units. See ../writing_plans.py.
program scribe
  use polder
  use iso_c_binding, only: c_char, c_int, c_null_char
  implicit none
  interface
    integer(c_int) function c_getpid() bind(c, name='getpid')
      import
    end function
    integer(c_int) function c_rename(from, to) bind(c, name='rename')
      import
      character(kind=c_char), intent(in) :: from(*), to(*)
    end function
    integer(c_int) function c_unlink(path) bind(c, name='unlink')
      import
      character(kind=c_char), intent(in) :: path(*)
    end function
  end interface
  type(polder_step) :: epoch, step
  type(polder_array) :: unused
  character(4096) :: plan_name, word
  integer :: epochs, steps, place = 0

  call polder_start()
  unused = polder_declare_array('open', 0, [64])
  call execute_command_line('mkdir -p out')
  call get_command_argument(1, plan_name)
  call get_command_argument(2, word)
  read (word, *) epochs
  call get_command_argument(3, word)
  read (word, *) steps
  call get_command_argument(4, word)
  call polder_declare_input(trim(word))
  call perform(-1)
  epoch = polder_loop(epochs)
  do while (polder_next(epoch))
    call perform(int(epoch%number)*(steps + 1))
    if (steps == 0) cycle
    step = polder_loop(steps, polder_pod_level())
    do while (polder_next(step))
      call perform(int(epoch%number)*(steps + 1) + 1 + int(step%number))
    end do
  end do
  call perform(epochs*(steps + 1))
  call polder_finish()

contains

  subroutine open_unit(unit, way, path, mode)
    integer, intent(in) :: unit
    character(*), intent(in) :: way, path, mode
    character(10) :: access, status, position

    access = merge('stream    ', 'sequential', way == 'stream')
    status = merge('replace', 'unknown', mode == 'w')
    position = merge('append', 'asis  ', mode == 'a')
    open (unit, file=path, access=access, status=status, position=position)
  end subroutine

  subroutine write_row(unit, way, row)
    integer, intent(in) :: unit
    character(*), intent(in) :: way, row

    if (way /= 'stream') then
      write (unit, '(a)') row
    else if (place > 0) then
      write (unit, pos=place) row//new_line(row)
    else
      write (unit) row//new_line(row)
    end if
    place = 0
  end subroutine

  subroutine perform(now)
    integer, intent(in) :: now
    character(99) :: act, way, name, text, path
    integer :: plan, tick, rank, slot, number, failure
    logical :: is_so

    open (newunit=plan, file=plan_name, action='read')
    do
      read (plan, *, iostat=failure) tick, rank, act, slot, way, name, text, number
      if (failure /= 0) exit
      if (tick /= now .or. rank /= polder_rank()) cycle
      path = 'out/'//name(:95)
      slot = slot + 20
      select case (act)
      case ('open')
        inquire (slot, opened=is_so)
        if (.not. is_so) call open_unit(slot, way, path, text)
      case ('write')
        call write_row(slot, way, trim(text)//repeat('.', number))
      case ('stamp')
        call write_row(slot, way, trim(text)//repeat(achar(97 + mod(c_getpid(), 26)), number))
      case ('seek')
        place = number + 1
      case ('flush')
        flush (slot)
      case ('close')
        close (slot)
      case ('rename')
        failure = c_rename(trim(path)//c_null_char, 'out/'//trim(text)//c_null_char)
      case ('remove')
        failure = c_unlink(trim(path)//c_null_char)
        failure = failure*number
      case ('echo')
        call execute_command_line('/bin/echo '//trim(text)//' >>'//path)
      case ('gate')
        write (0, '(a)') 'at '//trim(name)
        flush (0)
        do
          inquire (file=trim(plan_name)//name, exist=is_so)
          if (is_so) exit
          call execute_command_line('sleep 0.03')
        end do
      end select
      if (failure /= 0) call polder_fail('cannot '//trim(act)//' '//trim(path))
    end do
    close (plan)
  end subroutine
end program
