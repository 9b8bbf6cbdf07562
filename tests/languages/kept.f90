! Keeps each kind of variable, and prints all in each superstep. An argument names one more.
program kept
  use polder
  implicit none
  type model
    real(8), allocatable :: level(:)
    integer :: days = 0
  end type
  type label
    integer :: number = 0
    character(2) :: text = 'ab'
  end type
  type particle
    integer :: x = 0, mass = 1
  end type
  interface polder_keep
    subroutine polder_keep_allocatable(variable, mold)
      import
      type(particle), allocatable, target :: variable(:)
      class(*) :: mold
    end subroutine
  end interface
  type(model), target :: basin
  type(particle), target :: particles(3), pairs(2, 3)
  type(label), target :: labels(2)
  type(particle), allocatable, target :: cloud(:), none(:), never(:)
  real(8), allocatable, target :: old(:, :), new(:, :), spare(:, :)
  integer, allocatable, target :: series(:), made(:), moved(:)
  logical, allocatable, target :: wet(:, :, :)
  integer, target :: counts(5) = 0, wide(30000)
  character(3), target :: name = 'abc'
  type(polder_step) :: step
  character(400) :: what, line

  call get_command_argument(1, what)
  call polder_start()
  allocate (old(0:1, 2), new(0:1, 2), source=0d0)
  allocate (series(0), cloud(1), none(0))
  call polder_keep(old)
  call polder_keep(new)
  call polder_keep(counts)
  call polder_release(counts(3))
  call polder_keep(counts(::2))
  call polder_keep(particles%x)
  call polder_keep_fixed(name)
  call polder_keep(series)
  call polder_keep(wet)
  call polder_keep(basin%level)
  call polder_keep(basin%days)
  call polder_keep(cloud, particle())
  if (what == 'type') call polder_keep_fixed(basin)
  if (what == 'heap') call polder_keep_fixed(cloud)
  if (what == 'empty') call polder_keep_fixed(none)
  if (what == 'unallocated') call polder_keep(never, particle())
  if (what == 'mold') call polder_keep(none, 0)
  call polder_keep_fixed(pairs(:, ::2))
  call polder_keep_fixed(labels%text)
  if (what == 'section') call polder_keep(wide(::2))
  made = [0]
  if (what == 'moved') call polder_keep(made)
  call move_alloc(made, moved)
  step = polder_loop(6)
  do while (polder_next(step))
    new = old + 1
    call move_alloc(old, spare)
    call move_alloc(new, old)
    call move_alloc(spare, new)
    call count_in(counts, basin%days)
    series = [series, basin%days]
    if (allocated(wet)) deallocate (wet)
    if (mod(basin%days, 3) /= 1) allocate (wet(-basin%days:0, 2, 2), source=.true.)
    basin%level = series
    particles%x = particles%x + [1, 2, 3]
    name = name(2:)//name(1:1)
    write (line, '(*(g0,1x))') nint(old), counts, particles, name, nint(basin%level), size(cloud)
    if (allocated(wet)) write (line(len_trim(line) + 1:), *) lbound(wet, 1), count(wet(:, 2, :))
    pairs(:, ::2)%x = pairs(:, ::2)%x + 1
    labels(2)%text = labels(2)%text(2:2)//labels(2)%text(1:1)
    write (line(len_trim(line) + 2:), '(*(g0,1x))') sum(pairs%x), labels(2)%text
    moved = moved + 1
    if (what == 'moved') write (line, *) moved
    call polder_print(step, line)
  end do
  call polder_finish()

contains
  subroutine count_in(cells, days)
    integer, target :: cells(:), days
    integer, allocatable, target :: own(:)
    type(polder_step) :: inner
    allocate (own(0))
    call polder_keep(cells)
    call polder_keep(own)
    inner = polder_loop(2)
    do while (polder_next(inner))
      cells = cells + [1, 2, 3, 4, 5]
      own = [own, 1]
    end do
    days = days + sum(own)
    deallocate (own)
    call polder_release(own)
  end subroutine
end program
