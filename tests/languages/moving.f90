! Moves kept allocatables in the way that its argument names, and prints all in each superstep.
module particles
  implicit none
  type particle
    integer :: x = 0, mass = 1
  end type
  type(particle), allocatable, target :: old(:), new(:)
  type(particle), pointer :: chosen(:), former(:)
  interface polder_keep
    subroutine polder_keep_allocatable(variable, mold)
      import
      type(particle), allocatable, target :: variable(:)
      class(*) :: mold
    end subroutine
  end interface
end module

module words
  implicit none
  interface polder_keep
    subroutine polder_keep_allocatable(variable, mold)
      character(2), allocatable, target :: variable(:)
      class(*) :: mold
    end subroutine
  end interface
end module

program moving
  use polder
  use particles
  use words
  use omp_lib
  implicit none
  type(particle), allocatable, target :: cloud(:), other(:), spare(:)
  integer, allocatable, target :: one, three
  type(particle), pointer :: current(:)
  character(2), allocatable, target :: text(:)
  integer, allocatable, target :: made(:), moved(:), swap(:), tracers(:, :, :, :)
  type(polder_step) :: step
  character(200) :: what, line
  integer :: phase, cells

  call get_command_argument(1, what)
  call polder_start()
  allocate (cloud(merge(0, 101, what == 'empty at first')), other(101), one, tracers(1, 1, 1, 1))
  allocate (old(3), new(3))
  text = ['aa']
  one = 0
  made = [0]
  moved = [0]
  tracers = 0
  call polder_keep(cloud, particle())
  call polder_keep(other, particle())
  call polder_keep(old, particle())
  call polder_keep(new, particle())
  call polder_keep(one)
  call polder_keep(text, 'aa')
  call polder_keep(made)
  call polder_keep(tracers)
  if (what(1:6) == 'strays') call move_alloc(made, moved)
  if (what == 'also as cells') call polder_keep(made(:))
  if (what == 'also as cells') call polder_keep(moved)
  chosen => cloud
  if (what == 'local') call grow_a_local()
  do phase = 1, 2
    step = polder_loop(5)
    do while (polder_next(step))
      call move_in_a_loop()
      cloud%x = cloud%x + 1
      one = one + 1
      old%x = old%x + 1
      cells = sum(old%x)
      if (allocated(made)) cells = cells + sum(made)
      if (what(1:6) == 'strays' .and. allocated(moved)) cells = cells + 100*sum(moved)
      write (line, '(*(g0,1x))') sum(cloud%x), sum(other%x), one, text, cells, sum(tracers)
      call polder_print(step, line)
    end do
    call move_between_loops()
  end do
  call polder_finish()

contains
  subroutine exchange(first, second)
    type(particle), allocatable :: first(:), second(:), between(:)
    call move_alloc(first, between)
    call move_alloc(second, first)
    call move_alloc(between, second)
  end subroutine

  subroutine move_in_a_loop()
    select case (what)
    case ('grown', 'empty at first')
      cloud = [cloud, particle()]
    case ('shrunk')
      cloud = cloud(:7)
    case ('swapped')
      call exchange(old, new)
    case ('locals swapped')
      call exchange(cloud, other)
    case ('both anew')
      deallocate (cloud, other)
      allocate (cloud(101), other(101))
    case ('replaced')
      spare = cloud
      call move_alloc(spare, cloud)
    case ('by a thread')
      !$omp parallel num_threads(2)
      if (omp_get_thread_num() == 1) text = [text, 'bb']
      !$omp end parallel
    case ('text')
      text = [text, 'bb']
    case ('scalar')
      three = one
      call move_alloc(three, one)
    case ('same size')
      cloud = [cloud(2:), particle()]
      text = 'bb'
    case ('same place')
      spare = cloud
      deallocate (cloud)
      allocate (cloud(101), source=spare)
    case ('pointed at')
      current => other
      if (mod(step%number, 2_8) == 0) current => cloud
      current%x = current%x + 1
    case ('pointed at by a module')
      former => cloud
      chosen => other
      chosen%x = chosen%x + former%x
    case ('four dimensions')
      tracers = reshape([tracers, 1], [1, 1, 1, size(tracers) + 1])
    case ('strays grown')
      moved = [moved, 1]
    case ('strays beside own')
      moved = moved + 1
      if (.not. allocated(made)) made = [0]
      made = [made, 1]
    case ('strays come back')
      if (.not. allocated(made)) made = [0]
      if (allocated(moved)) moved = moved + 1
      made = [made, 1]
    case ('scratch', 'also as cells')
      moved = made + 1
      call move_alloc(made, swap)
      call move_alloc(moved, made)
      call move_alloc(swap, moved)
    end select
  end subroutine

  subroutine move_between_loops()
    select case (what)
    case ('between loops', 'another is kept', 'kept again')
      cloud = [cloud, cloud, cloud]
      if (what == 'kept again') call polder_keep(cloud, particle())
      if (what == 'another is kept') call polder_keep(other, particle())
    case ('released')
      call polder_release(cloud)
      cloud = [cloud, cloud, cloud]
      call polder_keep(cloud, particle())
    case ('swapped between loops')
      call exchange(old, new)
    case ('strays come back')
      if (allocated(moved)) call move_alloc(moved, made)
    end select
  end subroutine

  subroutine grow_a_local()
    type(particle), allocatable, target :: own(:)
    allocate (own(1))
    call polder_keep(own, particle())
    step = polder_loop(2)
    do while (polder_next(step))
      own = [own, particle()]
    end do
    call polder_release(own)
  end subroutine
end program
