! The model of river.cpp, which says how a pod's loop keeps all its water. See docs/fortran.md.
program river_model
  use polder
  implicit none
  integer, parameter :: basins = 8, side = 32, epochs = 10, steps = 500
  integer(8), parameter :: rain = 10  ! micrometres on one cell in a step
  type(polder_array) :: water, river
  type(polder_state) :: held
  type(polder_step) :: epoch, step
  integer(8), pointer :: now(:, :), next(:, :), reaches(:)
  integer(8) :: volume, fallen
  integer :: lower(2), upper(2), rank, x, y
  character(80) :: line

  call polder_start()
  water = polder_declare_array('water', 0_8, [side - 1, basins*side - 1], lower=[0, 0], halo=1, &
                               cuts=[(first_row(rank), rank=1, polder_ranks() - 1)])
  ! What is on its way to each basin. The last cell is the sea.
  river = polder_declare_array('river', 0_8, [basins], lower=[0])
  held = polder_declare_state('held', 0_8)
  call polder_tile(water, lower, upper)

  epoch = polder_loop(epochs)
  do while (polder_next(epoch))
    ! Every pod's adds have landed, so this is the one moment to read the river.
    do y = lower(2), upper(2)
      if (mod(y, side) /= side/2) cycle
      call polder_read(epoch, river, [y/side], volume)
      call polder_write(epoch, river, POLDER_ADD, [y/side], -volume)
      call polder_write(epoch, water, POLDER_ADD, [0, y], volume)
    end do
    if (polder_rank() == 0) then
      call polder_read(epoch, river, [basins], volume)
      write (line, '(a, i0)') 'in the sea ', volume
      call polder_print(epoch, line)
    end if

    step = polder_loop(steps, polder_pod_level())
    do while (polder_next(step))
      call polder_view(step, water, POLDER_TO_READ, now)
      call polder_view(step, water, POLDER_TO_OVERWRITE, next)
      do y = lower(2), upper(2)
        do x = 0, side - 1
          next(x, y) = now(x, y) + rain - flow(x, y, x, y - 1) - flow(x, y, x, y + 1) &
                       - flow(x, y, x - 1, y) - flow(x, y, x + 1, y)
        end do
        if (mod(y, side) /= side/2) cycle
        call polder_write(step, river, POLDER_ADD, [y/side + 1], next(side - 1, y))
        next(side - 1, y) = 0
      end do
    end do
  end do

  step = polder_loop(1)
  do while (polder_next(step))
    call polder_view(step, water, POLDER_TO_READ, now)
    call polder_view(step, river, POLDER_TO_READ, reaches)
    call polder_reduce(step, held, POLDER_ADD, now(lower(1):upper(1), lower(2):upper(2)))
    call polder_reduce(step, held, POLDER_ADD, reaches)
  end do
  call polder_get(polder_job(), held, volume)
  fallen = rain*basins*side*side*steps*epochs
  write (line, '(a, i0, a, i0)') 'fallen ', fallen, ', lost ', fallen - volume
  if (polder_rank() == 0) call polder_print(polder_job(), line)
  call polder_finish()

contains

  ! Pods share the basins, and a pod's workers share its rows.
  integer function first_row(rank)
    integer, intent(in) :: rank
    integer :: workers, first, last
    workers = polder_ranks()/polder_pods()
    first = basins*(rank/workers)/polder_pods()*side
    last = basins*(rank/workers + 1)/polder_pods()*side
    first_row = first + (last - first)*mod(rank, workers)/workers
  end function

  integer(8) function level(x, y)
    integer, intent(in) :: x, y
    level = 2000*(side - x) + 4000*abs(mod(y, side) - side/2) + now(x, y)
  end function

  ! Both cells of a face work out the same flow from the same old values.
  integer(8) function flow(x, y, to_x, to_y)
    integer, intent(in) :: x, y, to_x, to_y
    flow = 0
    if (to_x < 0 .or. to_x >= side .or. to_y < 0 .or. to_y/side /= y/side) return
    flow = max(-now(to_x, to_y), min(level(x, y) - level(to_x, to_y), now(x, y)))/5
  end function
end program
